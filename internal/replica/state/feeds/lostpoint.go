package feeds

// ForgetLostPoint takes back an administrator's word on how much history a restore lost, which nothing can check.
// It comes with version 9.
func (t *Table) ForgetLostPoint() { t.lostPoint = 0 }
