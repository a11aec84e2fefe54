package replica

// Role is Server.role.
var Role = (*Server).role
