# A new order was answered with the ID of the one just carried out

## Found by

A model acting as a tester.

## How it showed

A region was ordered to split as soon as a lookup showed its last split. The order was called done, and never happened.

## Cause

It was taken for a repeat of the first order, which the map showed to be over, but which had not been settled yet.

## Fix and cost

Adding an order first settles the one that reserves its region.

## Test

`TestAnOrderThatIsOverIsNotRepeatedByTheNext`.
