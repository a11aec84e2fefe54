package keytext

import (
	"bytes"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestParse(t *testing.T) {
	for word, want := range map[string]string{
		"users/42": "users/42", "": "", "0x": "", "0xfF00": "\xff\x00", "0XAB": "\xab", "é": "é", "\xff": "\xff",
	} {
		got, err := Parse(word)
		require.NoError(t, err)
		require.Equal(t, want, string(got))
	}
	for _, word := range []string{"0xabc", "0xylophone"} {
		_, err := Parse(word)
		require.ErrorContains(t, err, "not pairs of hex digits")
	}
}

func TestQuote(t *testing.T) {
	for key, want := range map[string]string{
		"users/42": "users/42", "": "''", "a b": "'a b'", "$(id)": "'$(id)'", "it's": "0x69742773", "(end)": "'(end)'",
		"a=-b": "a=-b", "=a": "'=a'", "é": "'é'", "-v": "0x2d76", "0x1": "0x307831", "\x1b[2J": "0x1b5b324a", "\u202e": "0xe280ae", "a\n": "0x610a",
	} {
		require.Equal(t, want, Quote([]byte(key)))
	}
	require.Equal(t, "(start) .. m", Range(region.Range{End: []byte("m")}))
}

func FuzzRoundTrip(f *testing.F) {
	for _, seed := range []string{"", "a b", "0X12", "\xff\x00", "'"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		for _, word := range []string{Format(key), strings.Trim(Quote(key), "'")} {
			require.False(t, strings.ContainsFunc(word, unicode.IsControl))
			got, err := Parse(word)
			require.NoError(t, err)
			require.Equal(t, string(key), string(got))
		}
	})
}

func TestTextIsJudgedAlikeAtEveryOffset(t *testing.T) {
	for pair := range 1 << 16 {
		odd := []byte{byte(pair), byte(pair >> 8)}
		want := utf8.Valid(odd) && !bytes.ContainsFunc(odd, func(r rune) bool { return !unicode.IsPrint(r) })
		for at := 1; at < 11; at++ {
			text := []byte(" ~ ~~  ~ ~~  ~ ~~")
			copy(text[at:], odd)
			if IsText(text) != want {
				t.Fatalf("%q is text: got %v", text, !want)
			}
		}
	}
}

// A key's form is kept in topics and files, so no later version of Unicode may add to these.
func TestTheSameCharactersAreTextWithEveryCompiler(t *testing.T) {
	printable := 0
	for r := range rune(0x110000) {
		if r != 0xfffd && utf8.ValidRune(r) && IsText([]byte(string(r))) {
			printable++
		}
	}
	require.Equal(t, 148997, printable)
}
