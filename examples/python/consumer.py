"""Usage: consumer.py NAME FILE URL...  Appends a named subscription's changes to FILE. The URLs are feed servers' --http."""
import http.client, itertools, json, os, ssl, sys, time, urllib.error, urllib.parse, urllib.request

name, path, *servers = sys.argv[1:]
tls, receipt, out = None, "", open(path, "ab", buffering=0)
if folder := os.environ.get("QUARRY_TLS"):
    tls = ssl.create_default_context(cafile=f"{folder}/ca.crt")
    tls.load_cert_chain(f"{folder}/tls.crt", f"{folder}/tls.key")
for server in itertools.cycle(servers):
    url = f"{server}/v1/subscriptions/{urllib.parse.quote(name, safe='')}"
    try:
        with urllib.request.urlopen(f"{url}/changes?receipt={receipt}", timeout=15, context=tls) as lines:
            for line in lines:
                event = json.loads(line)
                if "error" in event:
                    sys.exit(event["error"])
                if "key" in event:
                    out.write(line.rstrip() + b"\n")  # After a failure, lines since the last receipt come again.
                if "receipt" in event:
                    os.fsync(out.fileno())
                    receipt = event["receipt"]
                    urllib.request.urlopen(f"{url}/confirm", receipt.encode(), timeout=15, context=tls).close()
    except (OSError, ValueError, http.client.HTTPException) as failure:
        if isinstance(failure, urllib.error.HTTPError) and failure.code < 429:
            sys.exit(failure.read().decode())
        print(f"{server}: {failure}", file=sys.stderr)
    time.sleep(0.5)
