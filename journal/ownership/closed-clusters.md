# A restored cluster asks its stores

## The problem

A restored cluster served at once, so it had to guess how far the lost one's timestamps had got: from the dates of files, a clock
in the backup, and the leads that a survivor had noted in the other members' clocks. Each guess had a case that defeated it, such as a
paused machine or a boot with an unset clock. Stores' bounds came too late to prevent that, and a bound that was rounded up made its
store wait, for up to 32 times the rounding.

## The rule

The cluster starts closed. The operator names the stores that are left, each registers with its bounds, and the floor is the highest
of the backup, the [clock formula](counters.md) and those bounds. Nothing else is inferred.

| Question | Choice | Why |
|---|---|---|
| Does a cluster without claims hold back IDs too? | Yes | A restore on a fast clock starts them high, and only the stores know |
| What if the backup is from before the claims? | While closed, one store with a folder makes it a cluster with claims | The flag is derived, so giving up a stray store undoes it |
| How is the refusal sent? | As "not ready", known by its text | Released clients stop at a reason that they do not know, and retry this one |
| When do a store's bounds count? | Always while closed, and otherwise once | Counting each start's would run timestamps ahead by its rounding |
| A bound over an hour ahead? | The store is refused until `quarry raise-floors` | The same rule serves a store that comes after the opening. The hour counts from the clock or an accepted floor, so stores cannot take turns to push it |
| Is the formula taken from the new cluster's clock? | No, from the restoring machine's | A new leader that has heard no clock goes on from the backup's last stamp, which is too low |

## What was given up

The waits for rounded bounds, at first. They also protected numbers that only a router held, and a timestamp could then repeat with no clock wrong, so
[they are back](reading-ownership.md).

Letting the floor rise from a bound, as it does from a typed floor, was worked through on paper. It closes that case, but starts every restore
up to 113 s further ahead, which is past the formula of the next one. That trades a rare gap for a common one.

## A wrong guess

The new commands were numbered from 130. Entries were written with a byte for the kind and read with a varint, which agree only below 128, so the
first such command made its entry unreadable. A unit test found it before any replica did.
