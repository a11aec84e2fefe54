# A busy store had a step interrupted, and passed to it again

## Found by

A model acting as a tester.

## How it showed

A store was at work on 256 orders when an older one came to it. The newest step's context ended, and `Obey` was later called for it again.

## Cause

An answer had the 256 lowest IDs, and `RunStore` took an order that was not listed for ended.

## Fix and cost

An answer lists every order that the store has been told of, and up to 256 new ones, which mends older clients too. If it leaves out a known one, as before cluster version 5, it says so.
A store can now be at work on more than 256 orders.

## Test

`TestAnOrderThatAStoreKnowsStaysInItsList`, `TestAStepThatIsMissingFromACutListGoesOn`.

## What failed

Listing known orders first, within 256 in all, interrupted nothing, but the older order then waited for good behind 256 that did not end.
