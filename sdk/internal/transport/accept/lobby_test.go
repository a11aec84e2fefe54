package accept

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/fairshare"
)

type closer struct{ closed bool }

func (c *closer) Close() error {
	c.closed = true
	return nil
}

func fill(l *Lobby, count int) (accounts []*Account) {
	for range count {
		accounts = append(accounts, l.enter(new(closer)))
	}
	return accounts
}

func closedOf(accounts []*Account) (closed []int) {
	for i, a := range accounts {
		if a.conn.(*closer).closed {
			closed = append(closed, i)
		}
	}
	return closed
}

func TestAFullLobbyClosesTheHeavyAndThenTheOldest(t *testing.T) {
	l := &Lobby{Bytes: 10 * waitingBytes}
	all := fill(l, 7)
	all[0].Admit()
	require.NoError(t, all[5].read(3*waitingBytes/helloByteCost))
	all = append(all, fill(l, 1)...)
	require.Empty(t, closedOf(all))
	all = append(all, fill(l, 4)...)
	require.Equal(t, []int{5}, closedOf(all))
	all[1].Await(1)
	all[0].Recall()
	require.Equal(t, []int{2, 5}, closedOf(all))

	for _, a := range all {
		require.NoError(t, a.read(1))
		a.leave()
		a.Recall()
	}
	require.Zero(t, l.bytes)
	require.Zero(t, l.open)
}

func TestThoseWhoWaitLeaveDescriptorsForOthers(t *testing.T) {
	l := &Lobby{Bytes: DefaultLobbyBytes, Descriptors: 80}
	require.Len(t, closedOf(fill(l, 100)), 30)
	var admitted []*Account
	for range 75 {
		admitted = append(admitted, fill(l, 1)...)
		admitted[len(admitted)-1].Admit()
	}
	require.Empty(t, closedOf(append(admitted, fill(l, 10)...)))
	require.Equal(t, 85, l.open)
}

func TestEveryStoreAndSubscriberCanConnectAtOnce(t *testing.T) {
	all := fill(&Lobby{Bytes: DefaultLobbyBytes}, 600+3000)
	for _, a := range all {
		require.NoError(t, a.read(8<<10))
	}
	require.Empty(t, closedOf(all))
}

func TestCallersPastTheDescriptorsStayInTheLobbyUntilOneLeaves(t *testing.T) {
	for keptBack, places := range map[int]int{0: 70, 20: 50, 1000: 30} {
		l := &Lobby{Bytes: DefaultLobbyBytes, Descriptors: 80}
		var all []*Account
		for i := range 200 {
			all = append(all, fill(l, 1)...)
			all[i].keepBack = func() int { return keptBack }
			require.Equal(t, i < places, all[i].TryAdmit())
		}
		require.LessOrEqual(t, l.open, places+10)
		require.Empty(t, closedOf(all[:places]))
		require.True(t, all[0].TryAdmit())
		all[0].leave()
		require.True(t, all[199].TryAdmit())
	}
}

func TestATenantLeavesDescriptorsForOthers(t *testing.T) {
	l := &Lobby{Bytes: DefaultLobbyBytes, Descriptors: 80}
	take := func(claimant fairshare.Claimant) (all []*Account) {
		for {
			a := fill(l, 1)[0]
			a.keepBack, a.claimant = func() int { return 6 }, claimant
			if !a.TryAdmit() {
				a.leave()
				return all
			}
			all = append(all, a)
		}
	}
	first := take(fairshare.NewClaimant(4, true))
	require.Len(t, first, 32)
	require.Len(t, take(fairshare.NewClaimant(8, true)), 16)
	for _, a := range first {
		a.leave()
	}
	require.Len(t, take(fairshare.NewClaimant(4, true)), 24)
}
