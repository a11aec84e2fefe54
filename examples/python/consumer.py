"""Usage: consumer.py NAME FILE URL...  Appends a named subscription's changes to FILE. The URLs are feed servers' --http."""
import fcntl, http.client, itertools, json, os, ssl, sys, time, urllib.error, urllib.parse, urllib.request

def follow(name, servers, tls=None, receipt=""):  # Confirms each receipt once the caller has dealt with its line.
    if folder := os.environ.get("QUARRY_TLS"):
        tls = ssl.create_default_context(cafile=f"{folder}/ca.crt")
        tls.load_cert_chain(f"{folder}/tls.crt", f"{folder}/tls.key")
    for url in itertools.cycle(f"{server}/v1/subscriptions/{urllib.parse.quote(name, safe='').replace('.', '%2E')}" for server in servers):
        try:
            with urllib.request.urlopen(f"{url}/changes?receipt={receipt}", timeout=15, context=tls) as lines:
                for line in lines:
                    if "error" in (event := json.loads(line)):
                        sys.exit(event["error"])
                    yield event, line.rstrip() + b"\n"  # After a failure, lines since the last receipt come again.
                    if "receipt" in event:
                        urllib.request.urlopen(f"{url}/confirm", (receipt := event["receipt"]).encode(), timeout=15, context=tls).close()
        except (OSError, ValueError, http.client.HTTPException) as failure:
            if isinstance(failure, urllib.error.HTTPError) and failure.code < 429:
                sys.exit(failure.read().decode())
            print(f"{url}: {failure}", file=sys.stderr)
        time.sleep(0.5)

with open(sys.argv[2], "ab") as out, open(sys.argv[2], "rb") as earlier:
    fcntl.flock(out, fcntl.LOCK_EX)  # A second process waits for the file, or it could cut lines that the first has confirmed.
    out.truncate(sum(len(line) for line in earlier if line.endswith(b"\n")))  # A crash may have torn the last line.
    for event, line in follow(sys.argv[1], sys.argv[3:]):
        if "key" in event:
            out.write(line)
        elif "receipt" in event: out.flush(); os.fsync(out.fileno())
