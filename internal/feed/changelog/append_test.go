package changelog

import (
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// Append is AppendEncoded for changes that are not.
func (l *Log) Append(changes []region.Change) {
	var run []byte
	for i := range changes {
		run = feedwire.AppendChange(run, &changes[i])
	}
	_, _ = l.AppendEncoded(run)
}
