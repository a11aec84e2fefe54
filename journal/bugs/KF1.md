
A tester found that the argument holds, but only because an heir may commit before its report is saved.
