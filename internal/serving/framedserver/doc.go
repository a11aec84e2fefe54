// Package framedserver is the server's end of a connection that carries package wire's frames. A
// replica or gateway makes a Conn, and has it Serve a Handler.
//
// Its invariants:
//   - A connection's requests are handled one at a time, in order. Their answers may leave in any order.
//   - A loop never waits for a client, and leaves it to another goroutine to write to one that carries reports.
//   - A connection that has used up its credit, or does not take its answers, is read no further.
//   - A batch of over ShortBytes is read only once the Intake has memory for it.
package framedserver
