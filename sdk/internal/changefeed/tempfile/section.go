package tempfile

import "io"

// Section is a stream of bytes in blocks at the end of a File. It is written, sealed, and then read once.
type Section struct {
	file  *File
	block []byte
	// next is the block to read, used how much of block has been written or read, and left how many bytes have yet to be read.
	next, used, left int
	err              error
}

// Append begins a section. No other block may be added until that is sealed.
func (f *File) Append() *Section {
	return &Section{file: f, block: make([]byte, f.blockBytes), next: f.Blocks()}
}

// Add writes to it. Seal has any error.
func (s *Section) Add(data []byte) {
	for s.left += len(data); len(data) > 0 && s.err == nil; {
		n := copy(s.block[s.used:], data)
		if data, s.used = data[n:], s.used+n; s.used == len(s.block) {
			s.used, s.err = 0, s.file.WriteBlock(s.file.Blocks(), s.block)
		}
	}
}

// Seal ends the writing.
func (s *Section) Seal() error {
	if s.used > 0 && s.err == nil {
		s.err = s.file.WriteBlock(s.file.Blocks(), s.block)
	}
	s.used = len(s.block)
	return s.err
}

// Read gives only bytes that have been checked.
func (s *Section) Read(into []byte) (int, error) {
	if s.left == 0 {
		return 0, io.EOF
	}
	if s.used == len(s.block) {
		if err := s.file.ReadBlock(s.next, s.block); err != nil {
			return 0, err
		}
		s.next, s.used = s.next+1, 0
	}
	n := copy(into[:min(len(into), s.left)], s.block[s.used:])
	s.used, s.left = s.used+n, s.left-n
	return n, nil
}
