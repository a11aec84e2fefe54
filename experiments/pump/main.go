//go:build linux

// Command pump loads a real replica and real feed servers from stores that use storefeed and have no disk.
// It times attaching, or heavy writes. It checks only the count of changes, and that none follows its resolved timestamp.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

var (
	quarry    = flag.String("quarry", "quarry", "the program")
	dir       = flag.String("dir", "", "folder for data and logs")
	ip        = flag.String("ip", "127.0.0.1", "loopback address")
	stores    = flag.Int("stores", 600, "")
	regions   = flag.Int("regions", 2000000, "a multiple of 1,000")
	seed      = flag.Uint64("seed", 99, "places the regions on the stores")
	hosts     = flag.Int("hosts", 2, "processes for the stores")
	servers   = flag.Int("servers", 4, "")
	rate      = flag.Int("rate", 0, "writes a second")
	size      = flag.Int("value", 300, "bytes")
	moves     = flag.Int("moves", 0, "a second")
	hot       = flag.Int("hot", 0, "confine writes and moves to so many regions")
	narrow    = flag.Int("narrow", 0, "subscribers, three to a client")
	width     = flag.Int("width", 2300, "their regions")
	wide      = flag.Int("wide", 0, "subscribers to every key")
	warm      = flag.Bool("warm", false, "give the subscribers' process its memory before the load")
	seconds   = flag.Int("seconds", 0, "of writes")
	drain     = flag.Int("drain", 20, "most seconds after them")
	patience  = flag.Int("patience", 90, "seconds for attaching")
	join      = flag.Bool("join", false, "add a server in the third second")
	busyStart = flag.Bool("busy-start", false, "write and move while the servers start")
	surge     = flag.Float64("surge", 1, "multiplies the rate in seconds 3 to 8")
	hard      = flag.Bool("hard", false, "the hot range jumps as the surge begins, splits and merges as often as it moves meanwhile, and its server is killed in second 6")
	sick      = flag.Bool("sick", false, "stop the last server for 90 ms of each 100, in seconds 3 to 13")
	feedCPUs  = flag.String("feed-cpus", "", "for taskset")
	otherCPUs = flag.String("other-cpus", "", "for taskset")
	feedFlags = flag.String("feed-flags", "--log-disk=1GiB", "")
	profile   = flag.String("profile", "", "file for the first server's CPU profile")
	profileS  = flag.Int("profile-s", 5, "")
	role      = flag.String("role", "", "set for children")
	index     = flag.Int("index", 0, "set for children")
	firstID   = flag.Uint64("first-id", 0, "set for children")
	ctx       = context.Background()
	children  = map[string][]*child{}
)

func must[T any](v T, err error) T { check(err); return v }

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func connect() *client.Client {
	return must(client.New(client.Config{Endpoints: []string{*ip + ":7400"}, Timeout: time.Minute}))
}

type child struct {
	*exec.Cmd
	in  io.Writer
	out *bufio.Reader
}

func start(kind, cpus string, args ...string) *child {
	if cpus != "" {
		args = append([]string{"taskset", "-c", cpus}, args...)
	}
	c := &child{Cmd: exec.Command(args[0], args[1:]...)}
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.in, c.out = must(c.StdinPipe()), bufio.NewReader(must(c.StdoutPipe()))
	c.Stderr = must(os.Create(fmt.Sprintf("%s/%s-%d.log", *dir, kind, len(children[kind]))))
	check(c.Start())
	children[kind] = append(children[kind], c)
	return c
}

func (c *child) ask(line string) string {
	fmt.Fprintln(c.in, line)
	return strings.TrimSpace(must(c.out.ReadString('\n')))
}

// tellHosts returns the writes made, and the longest step since the last call, in ms.
func tellHosts(line string) (written, late int) {
	for _, h := range children["host"] {
		var w, l int
		must(fmt.Sscan(h.ask(line), &w, &l))
		written, late = written+w, max(late, l)
	}
	return written, late
}

// usage returns each kind's CPU seconds so far, and the highest peak of a feed server in MiB.
func usage() (cpu map[string]float64, peak int) {
	cpu = map[string]float64{}
	for kind, all := range children {
		for _, c := range all {
			stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.Process.Pid)))))
			cpu[kind] += float64(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) / 100
			_, after, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Process.Pid)))), "VmHWM:")
			var kib int
			if _, _ = fmt.Sscan(after, &kib); kind == "feed" { // One that was killed has none.
				peak = max(peak, kib>>10)
			}
		}
	}
	return cpu, peak
}

func since(before map[string]float64, per float64) (text string) {
	now, peak := usage()
	for _, kind := range slices.Sorted(maps.Keys(now)) {
		text += fmt.Sprintf("%s=%.2f ", kind, (now[kind]-before[kind])/per)
	}
	return fmt.Sprintf("%speak=%dMiB", text, peak)
}

var feeds []quarryv1.FeedServiceClient

// relayed is how many stores each server was connected to at the last survey, or 0 if it did not answer.
var relayed []uint32

func addServer() {
	n := len(feeds)
	address := fmt.Sprintf("%s:%d", *ip, 7500+n)
	start("feed", *feedCPUs, append([]string{*quarry, "feed", "--endpoints", *ip + ":7400", "--listen", address, "--http", fmt.Sprintf("%s:%d", *ip, 7600+n),
		"--data", fmt.Sprintf("%s/feed%d", *dir, n)}, strings.Fields(*feedFlags)...)...)
	time.Sleep(20 * time.Millisecond)
	feeds = append(feeds, quarryv1.NewFeedServiceClient(must(dial.GRPC(address, nil, security.Feed))))
}

// survey returns each server's lag in ms, or -1 if it has no resolved timestamp, and what holds back the slowest.
func survey(why bool) (lags []int64, history uint64, cause string) {
	lags = make([]int64, len(feeds))
	statuses := make([]*quarryv1.FeedStatusResponse, len(feeds))
	ctx, cancel := context.WithTimeout(ctx, 700*time.Millisecond)
	defer cancel()
	var all sync.WaitGroup
	for i, f := range feeds {
		all.Go(func() {
			statuses[i], _ = f.FeedStatus(ctx, &quarryv1.FeedStatusRequest{})
			if lags[i] = -1; statuses[i].GetResolved() != 0 && statuses[i].GetShard() != nil {
				lags[i] = time.Since(region.Timestamp(statuses[i].GetResolved()).Time()).Milliseconds()
			}
		})
	}
	all.Wait()
	relayed = nil
	for _, s := range statuses {
		relayed = append(relayed, s.GetRelayedStores())
		history += s.GetHistoryReads()
	}
	if worst := slices.Index(lags, slices.Max(lags)); why && lags[worst] > 700 {
		lag, _ := feeds[worst].Lag(ctx, &quarryv1.LagRequest{Range: statuses[worst].GetShard(), Limit: 1})
		for _, h := range lag.GetHolders() {
			cause = fmt.Sprintf("%q %d ms store %d", h.GetCause(), time.Since(region.Timestamp(h.GetResolved()).Time()).Milliseconds(), h.GetStore())
		}
	}
	return lags, history, cause
}

// timeJoin waits until the replicas list later shards than generation, with every holder caught up.
func timeJoin(c *client.Client, generation uint64) {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if list, _ := c.FeedDirectory(ctx); list.GetShards().GetGeneration() > generation && merge.Settled(list) {
			fmt.Printf("joined after %.1f s\n", time.Since(began).Seconds())
			return
		}
	}
}

func starve(p *os.Process) {
	for range 100 {
		_ = p.Signal(syscall.SIGSTOP)
		time.Sleep(90 * time.Millisecond)
		_ = p.Signal(syscall.SIGCONT)
		time.Sleep(10 * time.Millisecond)
	}
}

func takeProfile() {
	if *profile != "" {
		check(exec.Command("curl", "-s", "--retry", "3", "--retry-connrefused", "-o", *profile, fmt.Sprintf("http://%s:7600/debug/pprof/profile?seconds=%d", *ip, *profileS)).Start())
	}
}

func main() {
	switch flag.Parse(); *role {
	case "host":
		runHost()
		return
	case "subscribers":
		runSubscribers()
		return
	}
	defer func() {
		for _, all := range children {
			for _, c := range all {
				_ = c.Process.Kill()
				_ = c.Wait()
			}
		}
	}()
	check(os.Setenv("QUARRY_MEMO_DIR", "off"))
	start("meta", *otherCPUs, *quarry, "meta", "--data", *dir+"/meta", "--listen", *ip+":7400")
	time.Sleep(300 * time.Millisecond)
	check(exec.Command(*quarry, "init", *ip+":7400").Run())
	c, began := connect(), time.Now()
	first := must(c.AllocateIDs(ctx, uint64(*regions*(1+mostSplits))))
	self := append([]string{must(os.Executable())}, os.Args[1:]...)
	for i := range *hosts {
		start("host", *otherCPUs, append(slices.Clone(self), "-role=host", fmt.Sprint("-index=", i), fmt.Sprint("-first-id=", first))...)
	}
	tellHosts("")
	for _, err := c.Size(ctx, region.Range{}); err != nil; _, err = c.Size(ctx, region.Range{}) {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Printf("loaded in %.1f s\n", time.Since(began).Seconds())
	if tellHosts("tick"); *busyStart {
		tellHosts("1")
	}
	time.Sleep(2 * time.Second)
	if timeAttach(c) && *seconds > 0 {
		timeLoad(c, self)
	}
}

// timeAttach starts the servers, and reports whether all of them came to be current.
func timeAttach(c *client.Client) bool {
	before, _ := usage()
	began := time.Now()
	for range *servers {
		addServer()
	}
	if *seconds == 0 {
		takeProfile()
	}
	for shown := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		lags, _, _ := survey(false)
		generation := must(c.FeedDirectory(ctx)).GetShards().GetGeneration()
		done := slices.Min(lags) >= 0 && slices.Max(lags) < 1000
		if done || time.Since(shown) > 10*time.Second {
			shown = time.Now()
			fmt.Printf("attached=%v after %.1f s, cuts=%d, lags=%v, relayed=%v, CPU seconds: %s\n", done, time.Since(began).Seconds(), generation, lags, relayed, since(before, 1))
		}
		if done {
			break
		}
		if time.Since(began).Seconds() > float64(*patience) {
			return false
		}
	}
	if *seconds == 0 {
		before, _ = usage()
		time.Sleep(3 * time.Second)
		lags, _, _ := survey(false)
		fmt.Println("then, cores:", since(before, 3), lags)
		if *profile != "" {
			time.Sleep(time.Until(began.Add(time.Duration(*profileS+2) * time.Second)))
		}
	}
	return true
}

// timeLoad prints a line for each second of writes, and of the drain that follows.
func timeLoad(c *client.Client, self []string) {
	subscribers := start("subscribers", *otherCPUs, append(self, "-role=subscribers")...)
	subscribers.ask("")
	time.Sleep(3 * time.Second)
	subscribers.ask("")
	written, _ := tellHosts("1")
	began := time.Now()
	atStart, _ := usage()
	var worst, lastLate int
	var delays []int
	for second := 1; second <= *seconds+*drain; second++ {
		before, _ := usage()
		time.Sleep(time.Until(began.Add(time.Duration(second) * time.Second)))
		order := "1"
		if second >= *seconds {
			order = "0"
		} else if second >= 3 && second < 8 {
			order = fmt.Sprint(*surge)
		}
		if second == 3 {
			if takeProfile(); *join {
				go timeJoin(c, must(c.FeedDirectory(ctx)).GetShards().GetGeneration())
				addServer()
			}
			if *sick {
				go starve(children["feed"][*servers-1].Process)
			}
		}
		if second == 6 && *hard {
			for _, shard := range must(c.FeedDirectory(ctx)).GetShards().GetShards() {
				if holder := shard.GetServer(); wire.RangeFromProto(shard.GetRange()).Contains(startOf(nil, jumpedTo())) {
					check(children["feed"][holder[len(holder)-1]-'0'].Process.Kill())
				}
			}
		}
		total, late := tellHosts(order)
		lags, history, cause := survey(true)
		seen := subscribers.ask("")
		var delay, narrowLag, wideLag int
		must(fmt.Sscanf(seen, "narrow delivery=%d lag=%d wide delivery=%d lag=%d", &delay, &narrowLag, new(int), &wideLag))
		delays = append(delays, delay)
		if worst = max(worst, narrowLag, wideLag); max(narrowLag, wideLag) >= 1000 {
			lastLate = second
		}
		fmt.Printf("%2d w=%dk step=%d | %s | servers=%v hist=%d cuts=%d %s | %s\n", second, (total-written)/1000, late, seen, lags, history,
			must(c.FeedDirectory(ctx)).GetShards().GetGeneration(), cause, since(before, 1))
		if written = total; second == *seconds {
			fmt.Println("cores in the load:", since(atStart, time.Since(began).Seconds()))
		}
		if second > *seconds && subscribers.ask("current") == "true" {
			break
		}
	}
	slices.Sort(delays)
	fmt.Printf("narrow delivery was %d ms in the median second, and %d at worst\n", delays[len(delays)/2], slices.Max(delays))
	fmt.Printf("lag was %d ms at worst, and last over 1 s in second %d; cuts=%d\n", worst, lastLate, must(c.FeedDirectory(ctx)).GetShards().GetGeneration())
	fmt.Println("written", written, subscribers.ask("totals"))
}
