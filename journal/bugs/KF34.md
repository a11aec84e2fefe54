# KF34. A watch stays on a follower that loses packets (open)

- **Found by** the model that wrote the [choice of ways](../requests/choosing-ways.md).
- **Cause.** A watch leaves a follower only after 0.5 s of silence, and a lost packet holds it up for 0.2 s.
- **Not fixed.** No fix was tried, and there is no case yet.
