package main

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/fulldisk"
)

func TestAFailedFlushEndsTheProcess(t *testing.T) {
	fulldisk.RequireExit(t, func(dir string) *pebble.DB {
		opened, err := openData(dir)
		require.NoError(t, err)
		return opened.db
	})
}
