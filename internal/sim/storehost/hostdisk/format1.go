package hostdisk

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"quarry.example/quarry/region"
)

// In format 1 each version is a record of the database. Its key is the user's key, with escape after each zero
// byte, then a zero, then terminator, then the timestamp. Its value is empty for a delete, and otherwise starts with putMark.
const (
	escape         = 0xff
	terminator     = 0x01
	timestampBytes = 8
	putMark        = 'p'
)

// migrate copies the versions of format 1 to a run, and has batch delete them.
func (d *Disk) migrate(batch *Batch) error {
	from, to := []byte{versionPrefix}, []byte{versionPrefix + 1}
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	var change region.Change
	var damage error
	it.First()
	r, err := writeRun(d.life, d.newRunPath(), func() version {
		if !it.Valid() {
			return nil
		}
		if damage = decodeVersion(&change, it.Key(), it.Value()); damage != nil {
			return nil
		}
		defer it.Next()
		return appendVersion(nil, &change, d.slotOf(change.Key))
	})
	if err == nil {
		r.release()
	}
	return errors.Join(err, damage, it.Close(), batch.batch.DeleteRange(from, to, nil))
}

// decodeVersion fills change, reusing its key's memory and sharing value's.
func decodeVersion(change *region.Change, key, value []byte) error {
	end := len(key) - timestampBytes - 2
	if end < 1 || key[0] != versionPrefix || key[end] != 0 || key[end+1] != terminator || len(value) > 0 && value[0] != putMark {
		return fmt.Errorf("the version at %.64x is damaged", key)
	}
	change.Key = change.Key[:0]
	for i := 1; i < end; i++ {
		change.Key = append(change.Key, key[i])
		if key[i] == 0 {
			i++
			if key[i] != escape {
				return fmt.Errorf("the key of the version at %.64x is damaged", key)
			}
		}
	}
	change.Timestamp = region.Timestamp(binary.BigEndian.Uint64(key[end+2:]))
	change.Value, change.Deleted = value[min(len(value), 1):], len(value) == 0
	return nil
}
