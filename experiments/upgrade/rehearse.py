#!/usr/bin/env python3
"""Follows docs/upgrading.md on real programs under load, and checks that nothing was lost.

    rehearse.py OLD NEW node|raftstore plain|tls EMPTY_FOLDER

OLD and NEW are folders with each release's quarry, node and raftstore. It uses only their commands and
HTTP, on ports 7300 to 7899 of $HOST, which is 127.0.0.1 by default.
"""
import glob, http.client, json, multiprocessing, os, random, ssl, subprocess, sys, time, urllib.parse

OLD, NEW, KIND, TLS = *map(os.path.abspath, sys.argv[1:3]), sys.argv[3], sys.argv[4] == "tls"
HOST, REPLICAS, STORES, WRITERS = os.environ.get("HOST", "127.0.0.1"), (1, 2, 3), range(1, 7), 12
ENDPOINTS = ",".join(f"{HOST}:741{n}" for n in REPLICAS)
os.makedirs(sys.argv[5])
os.chdir(sys.argv[5])
running, steps = {}, []


def tls(holder):
    return ["--tls", f"certs/{holder}"] if TLS else []


def quarry(release, *words, aimed=True):
    aim = ["--endpoints", ENDPOINTS, *tls("admin")] if aimed else []
    done = subprocess.run([f"{release}/quarry", *words, *aim], capture_output=True, text=True)
    assert done.returncode == 0, (words, done.stdout, done.stderr)
    return done.stdout


def line(name):
    kind, n = name.rstrip("0123456789"), int(name[-1])
    aim = ["--endpoints", ENDPOINTS]
    return {
        "meta": ["quarry", "meta", "--data", f"data/{name}", "--listen", f"{HOST}:741{n}", *tls(name)],
        "gateway": ["quarry", "gateway", "--listen", f"{HOST}:731{n}", *aim, *tls("gateway")],
        "feed": ["quarry", "feed", "--data", f"data/{name}", "--listen", f"{HOST}:751{n}", *aim, *tls("feed")],
        "planner": ["quarry", "rebalance", "--apply", "--keep-running", "--split-above", "64KiB", "--merge-below", "1KiB", *aim, *tls("admin")],
        "lone": ["quarry", "sink", "lone", "--to", "./out/lone", "--resolved-every", "1s", *aim, *tls("sink")],
        "group": ["quarry", "sink", "group", "--to", "./out/group", "--resolved-every", "1s", *aim, *tls("sink")],
        "watch": ["quarry", "watch", "--repeats", *aim, *tls("admin")],
        "store": [KIND, "-id", str(n), "-data", f"data/{name}", "-listen", f"{HOST}:780{n}", "-http", f"{HOST}:770{n}", "-first", *aim, *tls(name),
                  *(["-zone", f"z{n % 3}"] if KIND == "node" else ["-label", f"zone=z{n % 3}"])],
    }[kind]


def start(release, name):
    program, *words = line(name)
    running[name] = subprocess.Popen([f"{release}/{program}", *words], stdout=open(f"{name}.out", "a"), stderr=open(f"{name}.log", "a"))


def restart(release, name):
    if running[name].poll() is not None:
        print(f"  {name} had exited with {running[name].returncode}:", open(f"{name}.log").readlines()[-1].strip())
        assert name.startswith("group")
    running[name].terminate()
    running[name].wait(60)
    start(release, name)
    time.sleep(2)


def step(name):
    print(name, flush=True)
    steps.append((name, time.time()))


connections = {}


def ask(method, key, value=None):
    """Returns the status and body, following redirects. The status is 0 if the outcome is unknown."""
    port = 7700 + random.choice(STORES)
    for _ in range(5):
        if port not in connections and TLS:
            context = ssl.create_default_context(cafile="certs/admin/ca.crt")
            context.load_cert_chain("certs/admin/tls.crt", "certs/admin/tls.key")
            connections[port] = http.client.HTTPSConnection(HOST, port, timeout=30, context=context)
        connection = connections.setdefault(port, http.client.HTTPConnection(HOST, port, timeout=30))
        try:
            connection.request(method, "/keys/" + key, value)
            response = connection.getresponse()
            body = response.read().decode()
        except (OSError, http.client.HTTPException):
            connection.close()
            break
        if response.status not in (307, 308):
            return response.status, body
        port = urllib.parse.urlparse(response.getheader("Location")).port
    return 0, ""


def write(writer, stop):
    """Puts rising numbers to keys of its own, a few of them hot, and reads some back."""
    random.seed()
    saved, sent = {}, 0
    with open(f"writer{writer}.jsonl", "w") as record:
        while not stop.is_set():
            key, sent = f"k{int(400 * random.random() ** 3):03}-{writer}", sent + 1
            value = f"{sent} " + "x" * random.randrange(400)
            status, body = ask("PUT", key, value)
            if status != 200:
                time.sleep(0.02)
                continue
            saved[key] = sent
            print(json.dumps([key, value, int(body), time.time()]), file=record)
            if sent % 4 == 0:
                key = random.choice(list(saved))
                status, body = ask("GET", key)
                assert status != 404 and (status != 200 or saved[key] <= int(body.split()[0]) <= sent), (key, saved[key], status, body)


def read(files):
    """Returns one feed's changes and its last marker, and checks their order."""
    changes, last, marker = set(), {}, 0
    for text in (text for name in files for text in open(name) if text.endswith("\n")):
        entry = json.loads(text)
        if "resolved" in entry:
            marker = max(marker, int(entry["resolved"]))
            continue
        change = (entry["key"], entry["value"], int(entry["timestamp"]))
        assert change[2] > marker, f"{change} follows the marker {marker}"
        assert change in changes or change[2] > last.get(change[0], 0), f"{change} is out of order"
        last[change[0]] = max(change[2], last.get(change[0], 0))
        changes.add(change)
    return changes, marker


def check():
    confirmed = [json.loads(text) for name in glob.glob("writer*.jsonl") for text in open(name)]
    wanted, newest = {tuple(c[:3]) for c in confirmed}, max(c[2] for c in confirmed)
    folders = lambda pattern: [sorted(glob.glob(folder + "/*")) for folder in glob.glob(pattern)]
    for name, parts in (("old watch", lambda: [["watch1.out"]]), ("lone sink", lambda: folders("out/lone")), ("group", lambda: folders("out/group/part-*"))):
        deadline = time.time() + 120
        while True:
            feeds = [read(files) for files in parts()]
            if min(marker for _, marker in feeds) >= newest:
                break
            assert time.time() < deadline, f"{name} has not caught up"
            time.sleep(1)
        got = set().union(*(changes for changes, _ in feeds))
        print(f"  {name}: {len(wanted - got)} of {len(wanted)} confirmed writes are missing; {len(got - wanted)} others")
        assert wanted <= got
    final = {key: value for key, value, _ in sorted(got, key=lambda change: change[2])}
    contents = {e["key"]: e["value"] for e in map(json.loads, quarry(NEW, "watch", "--contents", "--until", "0s", "--changes-only").splitlines())}
    assert contents == final and all(ask("GET", key) == (200, value) for key, value in final.items())
    print(f"  all {len(final)} keys have their last value, in the contents and at their stores")
    for (name, began), (_, ended) in zip(steps, steps[1:]):
        times = [began, *sorted(c[3] for c in confirmed if began < c[3] < ended), ended]
        print(f"  {name}: {len(times) / (ended - began):.0f} writes a second, and none for at most {max(b - a for a, b in zip(times, times[1:])):.2f} s")


def version():
    return next(text for text in quarry(NEW, "status", "--wait", "2m").splitlines() if "version" in text)


def rehearse(stop):
    if TLS:
        for role, holder, *more in [*(("replica", f"meta{n}") for n in REPLICAS), *(("store", f"store{n}", "--store", str(n)) for n in STORES),
                                    ("feed", "feed"), ("gateway", "gateway"), ("subscriber", "sink"), ("admin", "admin")]:
            quarry(OLD, "certs", role, f"certs/{holder}", "--hosts", HOST, *more, aimed=False)
    replicas, stores = [f"meta{n}" for n in REPLICAS], [f"store{n}" for n in STORES]
    others = ["gateway1", "gateway2", "feed1", "feed2", "planner1", "planner2", "lone1", "group1", "group2"]
    for name in replicas:
        start(OLD, name)
    time.sleep(1)
    quarry(OLD, "init", *ENDPOINTS.split(","), *tls("admin"), aimed=False)
    for name in stores + others[:4]:
        start(OLD, name)
    time.sleep(5)
    quarry(OLD, "rule", "set", "default", "--all", "--allow-unmet", *(["--peers", "1"] if KIND == "node" else ["--peers", "3", "--spread", "zone"]))
    owner = ["--owner", "sink"] if TLS else []
    quarry(OLD, "subscription", "create", "lone", "--contents", *owner)
    quarry(OLD, "subscription", "create", "group", "--split-at", "k010", "--split-at", "k100", "--split-at", "k200", *owner)
    for name in others[4:] + ["watch1"]:
        start(OLD, name)
    time.sleep(2)
    writers = [multiprocessing.Process(target=write, args=(n, stop), daemon=True) for n in range(WRITERS)]
    for writer in writers:
        writer.start()

    step("1. all old")
    time.sleep(25)
    assert "survey" not in quarry(OLD, "status", "--wait", "2m")
    step("3. replicas, and one back again")
    for release, name in [(NEW, "meta1"), (NEW, "meta2"), (OLD, "meta1"), (NEW, "meta1"), (NEW, "meta3")]:
        restart(release, name)
        print(" ", name, version())
    step("4. gateways, feed servers, planners and sinks")
    for name in others:
        restart(NEW, name)
    step("5. stores")
    for name in stores:
        restart(NEW, name)
    step("6. --max-hold, and all new")
    quarry(NEW, "subscription", "retention", "--max-hold", "72h")
    time.sleep(10)
    step("check")
    stop.set()
    for writer in writers:
        writer.join()
        assert writer.exitcode == 0, "a writer read a wrong value"
    check()
    print(quarry(NEW, "status", "--wait", "2m"))
    assert not (dead := [name for name, process in running.items() if process.poll() is not None]), dead
    print("Nothing was lost.")


try:
    rehearse(multiprocessing.Event())
finally:
    for process in running.values():
        process.kill()
