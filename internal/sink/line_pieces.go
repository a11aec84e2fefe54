package sink

import (
	"cmp"
	"encoding/hex"
	"slices"
	"unicode/utf8"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// Pieces lends a value to use, a piece at a time, until that fails. It may be called again.
type Pieces func(use func([]byte) error) error

// WriteChangeFrom is WriteChange for a change whose values may stand for others. open returns the value itself, or else its pieces.
// After an error, the line must not be flushed.
func WriteChangeFrom(w Buffer, c *region.Change, open func(value []byte) ([]byte, Pieces)) (err error) {
	line := appendChange(w, c, func(w Buffer, line, value []byte) []byte {
		whole, pieces := open(value)
		if pieces == nil || err != nil {
			return appendText(w, line, whole)
		}
		line, err = appendPieces(w, line, pieces)
		return line
	})
	if err == nil {
		_, err = w.Write(line)
	}
	return err
}

// appendPieces is appendText, and reads the value twice.
func appendPieces(w Buffer, line []byte, pieces Pieces) ([]byte, error) {
	text, err := isText(pieces)
	encode, opening := encodingOf(text)
	line = append(line, opening...)
	err = cmp.Or(err, pieces(func(piece []byte) error {
		_, err := w.Write(appendEncoded(w, line, piece, encode))
		line = w.AvailableBuffer()
		return err
	}))
	return append(line, '"'), err
}

// isText is keytext.IsText for a value whose first piece has two bytes or more.
func isText(pieces Pieces) (text bool, err error) {
	var unjudged []byte
	text = true
	err = pieces(func(piece []byte) error {
		if !text {
			return nil
		}
		// The last character may be cut short, so it is judged with the next piece. A dot before it keeps that from passing for hex.
		unjudged = append(unjudged, piece...)
		whole := len(unjudged)
		for at := whole - 1; at >= max(len(unjudged)-utf8.UTFMax, 0); at-- {
			if !utf8.FullRune(unjudged[at:]) {
				whole = at
			}
		}
		text, unjudged = keytext.IsText(unjudged[:whole]), slices.Replace(unjudged, 0, whole, '.')
		return nil
	})
	return text && keytext.IsText(unjudged), err
}

func encodingOf(text bool) (encode func(line, text []byte) []byte, opening string) {
	if text {
		return appendEscaped, `"`
	}
	return hex.AppendEncode, `"0x`
}
