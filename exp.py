# exp.py SKIP_SECONDS SECONDS OUT COMMAND...: what each switch of SLUICE_EXP changes
import os,sys,time,subprocess,glob,statistics as st,collections
skip,n,out=int(sys.argv[1]),int(sys.argv[2]),sys.argv[3]
p=subprocess.Popen(sys.argv[4:],stdout=open(out+'.log','w'),stderr=subprocess.STDOUT)
while ' 0s/' not in open(out+'.log').read() and p.poll() is None: time.sleep(.2)
time.sleep(skip)
def kids(pid):
    for f in glob.glob(f'/proc/{pid}/task/*/children'):
        for k in open(f).read().split():
            yield int(k); yield from kids(k)
def kind(pid):
    c=open(f'/proc/{pid}/cmdline').read()
    return 'pg' if 'postgres' in c and 'sluice' not in c.split('\0')[0] else 'rep' if '--peer-listen' in c else 'gw' if 'serve' in c else 'wrk' if '\0worker\0' in c else 'lab'
pids={k:kind(k) for k in [p.pid,*kids(p.pid)]}
def cpu():
    r=collections.Counter()
    for k,v in pids.items():
        try: f=open(f'/proc/{k}/stat').read().rsplit(')')[-1].split(); r[v]+=int(f[11])+int(f[12])
        except OSError: pass
    r['all']=sum(r.values()); return r
rows=collections.defaultdict(dict)
time.sleep(1-time.time()%1); last=cpu()
for _ in range(n):
    s=int(time.time()); time.sleep(1-time.time()%1); now=cpu()
    for k in now: rows[k][s]=[(now[k]-last[k])*10]
    last=now
p.wait()
for f in glob.glob(out+'/logs/*.log'):
    for l in open(f):
        w=l.split()
        if w[:1]==['EXP'] and int(w[1]) in rows['all']: rows[w[2]].setdefault(int(w[1]),[]).append(int(w[3])/1000)
print('mean',*(f"{k}={st.median(st.mean(x) for x in v.values()):.1f}" for k,v in rows.items()))
for i,name in enumerate(os.environ['SLUICE_EXP'].split(',')):
    on=lambda s:(bin(s%8&(i+1)).count('1')+s//8)%2
    def d(v):
        xs=sorted(st.mean(x) for x in v.values()); top=xs[len(xs)*9//10]
        a,b=([min(top,st.mean(x)) for s,x in v.items() if on(s)==o] for o in (1,0))
        return f"{st.mean(a)-st.mean(b):+.1f}~{(st.variance(a)/len(a)+st.variance(b)/len(b))**.5:.1f}"
    print(name,*(f"{k}{d(v)}" for k,v in rows.items()))
