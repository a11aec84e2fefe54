package main

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/fulldisk"
	"quarry.example/quarry/server/test/oldlogs"
)

func TestAFailedFlushEndsTheProcess(t *testing.T) {
	fulldisk.RequireExit(t, func(dir string) *pebble.DB {
		opened, err := openData(dir)
		require.NoError(t, err)
		return opened.db
	})
}

func TestAFolderOfTheLastReleaseThatLacksALogIsRefused(t *testing.T) {
	record := func(saves uint64) []byte {
		return fmt.Appendf(nil, `{"Store":1,"Mark":{"Registration":7,"Saves":%d}}`, saves)
	}
	oldlogs.RequireEachIsMissed(t, []byte("f"), record, func(dir string) error {
		d, err := openData(dir)
		if err != nil {
			return err
		}
		return d.close()
	})
}
