// Package framedserver is the server's end of a connection that carries package wire's frames. A
// replica or gateway checks each request with a Guard, and answers through an Outbox.
package framedserver
