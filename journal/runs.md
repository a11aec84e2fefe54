# Every run

Each run behind [performance.md](../docs/performance.md), by machine.
