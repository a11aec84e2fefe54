package storehost

// Values of up to valueClasses steps of valueStep bytes are reused, and at most keptValues of each length wait for that.
const valueStep, valueClasses, keptValues = 128, 16, 2048

// valuePool lends the memory of values, which would otherwise be half of a busy host's garbage. A nil pool only allocates.
type valuePool struct{ free [valueClasses + 1][][]byte }

func valueClass(length int) int { return (length + valueStep - 1) / valueStep }

func (p *valuePool) take(length int) []byte {
	class := valueClass(length)
	if p == nil || class > valueClasses {
		return make([]byte, length)
	}
	free := p.free[class]
	if len(free) == 0 {
		return make([]byte, length, class*valueStep)
	}
	p.free[class] = free[:len(free)-1]
	return free[len(free)-1][:length]
}

// give takes back what take returned.
func (p *valuePool) give(value []byte) {
	if class := valueClass(len(value)); class <= valueClasses && len(p.free[class]) < keptValues {
		p.free[class] = append(p.free[class], value)
	}
}
