// Package revocations is the replicated list of the certificates that have been revoked.
package revocations

import (
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// MaxNames is how many names can be revoked. Every server keeps them all, and none is ever dropped, since the
	// cluster does not know how long their certificates last.
	MaxNames = 1 << 16
	perPage  = 256
)

// Table is the list. Its records are replaced, never changed, so that readers and snapshots can share them.
type Table struct {
	byName   map[string]*quarryv1.Revocation
	byNumber *btree.Map[uint64, *quarryv1.Revocation]
}

// New returns an empty table.
func New() *Table {
	return &Table{byName: map[string]*quarryv1.Revocation{}, byNumber: new(btree.Map[uint64, *quarryv1.Revocation])}
}

// Revoke always leaves its caller in, so some administrator is left even if two revoke each other at once.
func (t *Table) Revoke(s rules.Step, request *quarryv1.RevokeRequest) (*quarryv1.RevokeResponse, error) {
	name, before, issued := request.GetName(), request.GetBeforeMillis(), request.GetCallerIssuedMillis()
	latest := max(before, request.GetClockMillis())
	if before == 0 {
		before = max(s.Now, latest) + 1
	}
	if err := t.Check(request.GetCaller(), issued); err != nil {
		return nil, err
	}
	switch old := t.byName[name]; {
	case name == "" || len(name) > rules.MaxTextBytes:
		return nil, refusal.Invalid.Because("a certificate's name has 1 to %d bytes, not %d", rules.MaxTextBytes, len(name))
	case request.GetBeforeMillis() < 0:
		return nil, refusal.Invalid.Because("no certificate was issued before 1970")
	case latest > s.Now+security.Backdate.Milliseconds():
		return nil, refusal.Invalid.Because("%s is over an hour ahead of the cluster's time, and would shut out certificates that have yet to be issued: check this machine's clock",
			time.UnixMilli(latest).UTC().Format(time.RFC3339))
	case name == request.GetCaller() && (issued < before || request.GetBeforeMillis() == 0):
		return nil, refusal.Invalid.Because("that would shut out the certificate that you are using. To replace it, renew it with \"quarry certs admin FOLDER\", "+
			"and then revoke %q with --keep FOLDER. Or revoke it as another administrator", name)
	case old == nil && len(t.byName) == MaxNames:
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d revoked names: move every other holder to a new authority", MaxNames)
	case before > old.GetBeforeMillis():
		t.put(&quarryv1.Revocation{Name: name, BeforeMillis: before, Number: t.Last() + 1})
	}
	return &quarryv1.RevokeResponse{Revocation: t.byName[name]}, nil
}

// Check refuses a certificate that has been revoked.
func (t *Table) Check(name string, issuedMillis int64) error {
	if r := t.byName[name]; r != nil && issuedMillis < r.GetBeforeMillis() {
		return refusal.Revoked(name)
	}
	return nil
}

// Of returns a name's revocation, or nil.
func (t *Table) Of(name string) *quarryv1.Revocation { return t.byName[name] }

func (t *Table) put(r *quarryv1.Revocation) {
	t.byNumber.Delete(t.byName[r.GetName()].GetNumber())
	t.byNumber.Set(r.GetNumber(), r)
	t.byName[r.GetName()] = r
}

// All returns them in the order of their numbers.
func (t *Table) All() []*quarryv1.Revocation { return t.byNumber.Values() }

// Last returns the number of the last revocation, or 0.
func (t *Table) Last() uint64 {
	number, _, _ := t.byNumber.Max()
	return number
}

// Page returns the first of the revocations whose number is above after.
func (t *Table) Page(after uint64) *quarryv1.ListRevocationsResponse {
	page := new(quarryv1.ListRevocationsResponse)
	t.byNumber.Ascend(after, func(number uint64, r *quarryv1.Revocation) bool {
		if page.More = len(page.GetRevocations()) == perPage; !page.GetMore() && number > after {
			page.Revocations = append(page.Revocations, r)
		}
		return !page.GetMore()
	})
	return page
}

// Sections are the table's part of a snapshot.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{{Number: 230, Since: rules.Version8, Capture: t.capture, Load: func(d *wire.Decoder) { rules.ReadRecords(d, t.put) }}}
}

func (t *Table) capture() func() []byte {
	all := t.All()
	return func() []byte {
		buf, _ := rules.AppendRecords(nil, all) // Each name has been decoded, so it is UTF-8.
		return buf
	}
}
