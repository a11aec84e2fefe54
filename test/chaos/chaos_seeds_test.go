package chaos

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
)

// generator returns one client's own, so that nobody's draws depend on how far another has come.
func (w *chaos) generator(actor string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, w.seed, actor, index))))
}

// drawApart gives a step a generator of its own, for one draw from its caller's. How often a fault or the
// operator draws depends on what they find, and that must not change the steps that follow.
func (w *chaos) drawApart() (end func()) {
	callers := w.rng
	w.rng = rand.New(rand.NewPCG(callers.Uint64(), 0))
	return func() { w.rng = callers }
}

func (w *chaos) bringFault(round int) {
	fault := w.rng.IntN(len(chaosFaults))
	w.say("round %d brings fault %d", round, fault)
	defer w.drawApart()()
	chaosFaults[fault](w)
}
