package main

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// The upgrade tests have folders that earlier programs wrote. This has the records that those seldom leave.
func TestAnEarlierFolderIsReadUntilItsFirstSave(t *testing.T) {
	e, err := openEngine(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, e.db.Close()) }()
	set := func(key, value string) { require.NoError(t, e.db.Set([]byte(key), []byte(value), nil)) }
	read := func() *storenode.Earlier {
		folder, err := e.earlier()
		require.NoError(t, err)
		return folder
	}
	set("s", "7")
	require.Nil(t, read(), "a start that was refused leaves a folder nobody's")

	set("b", `{"Timestamp":50,"RegionID":9,"Outdated":true,"Doubted":"1 12","Cluster":3}`)
	set("d", "4")
	set("ka", `{"ID":1,"Range":{"Start":"YQ==","End":"bQ=="},"Since":8,"Horizons":[{"Keys":{"Start":"YQ==","End":"Yg=="},"Since":8}]}`)
	set("r2", `{"ID":2,"Range":{"Start":"bQ=="},"Leader":8,"Since":6,"Leaving":true}`)
	set("h", "true")
	set(string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("h"), 1), 5)), "true")
	low, high := region.Range{Start: []byte("a"), End: []byte("m")}, region.Range{Start: []byte("m")}
	require.Equal(t, &storenode.Earlier{
		Store: 7, Cluster: 3, RegionID: 9, Timestamp: 50, Discarded: 4, Taken: []region.Region{{ID: 1, Term: 5}},
		Regions: []storenode.EarlierRegion{
			{Region: region.Region{ID: 1, Range: low}, Horizons: []storenode.Horizon{{Keys: region.Range{Start: []byte("a"), End: []byte("b")}, Since: 8}}},
			{Region: region.Region{ID: 2, Range: high, Leader: 8}, Horizons: []storenode.Horizon{{Keys: high, Since: 6}}, Leaving: true},
		},
	}, read())

	_, err = e.Save(storenode.Batch{})
	require.NoError(t, err)
	require.Nil(t, read())
}
