# Prints, for each long split that the traced build noted, the ms from when it fell due to each step.
import glob,sys
ev=sorted((int(a),p,n,int(c)) for f in glob.glob('/tmp/split-trace.*') for a,p,n,c in map(str.split,open(f)))
t0=None;line=[];prop=[];st=[];busy=0
def flush():
    global line
    if line: print(' '.join(line)); print()
    line=[]
for at,p,n,c in ev:
    if n=='make-end': line.append(f'[made {c}]'); mk=at; continue
    if n=='make': continue
    if n=='due': flush(); t0=at; line=[f'{at/1e6%1000:.2f} N={c}']; prop=[];st=[];busy=0; continue
    if t0 is None: continue
    d=(at-t0)/1000
    if n=='propose':
        prop.append(d)
        if c==0: line.append(f'proposed({len(prop)}) {prop[0]:.1f}..{d:.1f}')
    elif n=='stage': st.append(d)
    elif n=='part': lastp=d
    elif n=='part-end':
        if st: busy+=d-st[-1]
        last=f'staged {st[0]:.1f}..{st[-1]:.1f} last {lastp:.1f}-{d:.1f} (others {busy-(d-st[-1]):.1f})' if st else ''
    elif n=='answered': line.append(f'{last} answered {d:.1f}')
    else: line.append(f'{n} {d:.1f}')
flush()
