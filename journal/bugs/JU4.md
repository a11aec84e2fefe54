# JU4: labels that were typed with a comma or spaces were misread

**Found by** a model that followed the manual as a new user.

**How it showed.** `quarry store label 4 zone=z1,rack=r1` saved one zone of that name. Half of the regions then got two peers in z1, while the rule was `met`.

**Cause.** The command and two example stores each cut the text at its first `=`, though a rule's flags split at commas and drop spaces.

**Fix.** `placement.ParseLabels` reads labels for all three. A comma begins the next label, and spaces around names and values go. What could be meant in two ways is refused: a second `=`, a second value, or one name with two values.

**Tests.** `TestLabelsAreSavedAsMeantOrNotAtAll`, and those of `ParseLabels`.

**Cost.** A value with a comma or `=` can now be set only through the API.
`TestRebalanceEvensOutAndDrains` saved one, `rack=b,c`, and now saves two labels.
