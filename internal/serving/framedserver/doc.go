// Package framedserver is the server's end of a connection that carries package wire's frames. A
// replica or gateway makes a Conn, and has it Serve a Handler.
package framedserver
