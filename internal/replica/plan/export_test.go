package plan

var Compare = compare
