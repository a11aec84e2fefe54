# Builds quarry, to the path given, with a note of each step of a long split. Run it from the root, then a workload, then show.py.
import json,os,re,subprocess,sys
R=os.getcwd(); os.makedirs('/tmp/trace-splits-overlay',exist_ok=True); ov={}
def put(p,s):
    f='/tmp/trace-splits-overlay/'+p.replace('/','_'); open(f,'w').write(s); ov[R+'/'+p]=f
put('sdk/internal/trc/trc.go','''package trc
import ("fmt";"os";"time";"sync";"syscall")
func GC() (r syscall.Rusage) { syscall.Getrusage(1,&r); return }
func Since(a syscall.Rusage) string { b:=GC(); return fmt.Sprintf("(u%d,s%d,f%d,sw%d)",(b.Utime.Nano()-a.Utime.Nano())/1000,(b.Stime.Nano()-a.Stime.Nano())/1000,b.Minflt-a.Minflt,b.Nvcsw-a.Nvcsw) }
type ev struct{at int64; name string; n int}
var ch=make(chan ev,65536)
var once sync.Once
func T(ok bool,name string,n int){ if !ok {return}; at:=time.Now().UnixMicro()
 once.Do(func(){go func(){ f,_:=os.Create(fmt.Sprint("/tmp/split-trace.",os.Getpid())); for e:=range ch {fmt.Fprintln(f,e.at,os.Getpid(),e.name,e.n)} }()})
 ch<-ev{at,name,n} }
''')
def edit(p,*pairs):
    s=open(p).read(); n=0
    for a,b in pairs:
        if a not in s: print('MISSING',p,a); continue
        s=s.replace(a,b.replace('@',a),1); n+=1
    if n: put(p,s.replace('import (','import (\n"quarry.example/quarry/internal/trc"',1))
def both(c,name,n): return '@\ntrc.T(%s,"%s",%s); defer trc.T(%s,"%s-end",%s)\n'%(c,name,n,c,name,n)
edit('internal/sim/storehost/executor_split.go',('	cuts := e.randomCuts(t, e.regions.table.Range(row))','@\n defer trc.T(len(cuts)>1000,"make-end",len(cuts))'))
edit('internal/sim/storehost/reporting.go',('func (r *reporting) send(o outgoing, due time.Time) {','@\ntrc.T(len(o.pieces)>1000,"due",len(o.pieces))'))
edit('sdk/client/reporter.go',('Announce(pieces []region.Report, tag uint64) error {',both('len(pieces)>1000','announce','len(pieces)')),
 ('	r.mu.Lock()\n	err := r.admit(len(pieces))','trc.T(len(pieces)>1000,"valid",0)\n@\ntrc.T(len(pieces)>1000,"locked",0)'),
 ('		r.backlog.queue = longReports.grow(r.backlog.queue, len(pieces))','g:=trc.GC();@\ntrc.T(len(pieces)>1000,"grown"+trc.Since(g),0)'),
 ('		r.release()\n	}\n	r.mu.Unlock()\n	r.Flush()','trc.T(len(pieces)>1000,map[bool]string{true:"FILED",false:"queued"}[r.backlog.filed>0],0)\n@'),
 ('	atRisk := atRiskFrom(reports)','trc.T(len(reports)>1000,map[bool]string{true:"FILED2",false:"peeked"}[r.backlog.filed>0],0)\n@'),
 ('			r.lane.add(f.call)','big:=len(f.reports)>1000;trc.T(big,"encoded",len(f.body))\n@\ntrc.T(big,"added",0)'),
 ('	if len(answers) > 0 && r.config.OnAnswers != nil {\n		r.config.OnAnswers(answers)','trc.T(len(answers)>1000,"onanswers",0)\n@\ntrc.T(len(answers)>1000,"onanswers-end",0)'))
edit('sdk/client/reportframe.go',('func (f *frame) encode() []byte {','@\ntrc.T(len(f.reports)>1000,"encode",len(f.reports))'),('func (f *frame) answered(body []byte, err error) {','@\ntrc.T(len(f.reports)>1000,"answered",len(body))'))
edit('internal/serving/framedserver/conn.go',('	release, err := h.AwaitRoom(ctx, op, length)','trc.T(length>100000,"header",length)\n@'))
edit('internal/replica/writing/heavywrites.go',('to replier, ticket framedserver.Ticket) error {',both('len(payload)>100000','submit','len(payload)')),('	from.LogIfDenied(','trc.T(len(payload)>100000,"screened",0)\n@'))
edit('internal/replica/writing/proposals.go',('		b.entry = state.AppendCommand(b.entry, step.Item.kind, step.Item.payload)','trc.T(step.Item.kind==state.SplitPart,"propose",step.Rest)\n@'))
edit('internal/replica/state/staging.go',('func (m *Machine) stagePart(s rules.Step, c *command) {','@\ntrc.T(m.explaining,"stage",0)'),('func (m *Machine) applyPart(s rules.Step, c *command) Result {',both('m.explaining','part','c.end')))
json.dump({'Replace':ov},open('/tmp/trace-splits-overlay.json','w'))
sys.exit(subprocess.call(['go','build','-overlay','/tmp/trace-splits-overlay.json','-o',sys.argv[1],'./cmd/quarry']))
