#!/usr/bin/env python3
# run.py BIN SERVERCPUS GENCPUS PORT RATE SECONDS [K=V...]
import sys,os,subprocess as sp,json,time,csv,collections as co,tempfile,shutil
B,sc,gc,port,rate,secs=sys.argv[1:7]; port=int(port); kv=dict(a.split('=') for a in sys.argv[7:])
B=kv.get('BIN',B)
D=tempfile.mkdtemp(dir=os.environ.get('XD')); K='0123456789abcdef'*2; na=int(kv.get('API',2))
open(D+'/k','w').write('[[key]]\naccess_key_id = "bench"\nsecret_access_key = "%s"\nwrite = ["*"]\nadmin = ["*"]\n'%K)
sp.run(f'openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 -keyout {D}/a.key -out {D}/a.crt 2>/dev/null',shell=True)
env=dict(os.environ,X_PROBE=D,**{(k if k.startswith('GO') else 'X_'+k):v for k,v in kv.items()})
c=sp.Popen(f'taskset -c {sc} {B} cluster --api-nodes {na} --store-nodes 3 --base-port {port} --data-dir {D}/c --api-arg=--credentials-file={D}/k --api-arg=--tls-cert={D}/a.crt --api-arg=--tls-key={D}/a.key {os.environ.get("XARGS","")}'.split(),env=env,stdout=sp.DEVNULL,stderr=sp.DEVNULL)
def stat():
    a,b=map(int,sc.split('-')); L=[list(map(int,l.split()[1:])) for l in open('/proc/stat') if l.startswith('cpu')][1+a:2+b]
    return sum(l[7] for l in L)
try:
    while not os.path.exists(D+'/c/nodes.json'): time.sleep(.1)
    time.sleep(.2); N=json.load(open(D+'/c/nodes.json')); s0=stat()
    r=sp.run(f'taskset -c {gc} {os.environ.get("XGEN",B)} bench --endpoints {",".join("127.0.0.1:%d"%(port+i) for i in range(na))} --nodes {D}/c/nodes.json --secret-key {K} --tls-ca {D}/a.crt --accounts {os.environ.get("XACC",300000)} --warmup 6s --rate {rate} --duration {secs}s --timeline {D}/t.csv'.split(),capture_output=True,text=True); steal=stat()-s0
    o=r.stdout+r.stderr
    g=lambda p:[l.split() for l in o.split('\n') if l.strip().startswith(p)][0]
    print('##',rate,*sys.argv[7:],'W',*g('write ')[2:5],'R',*g('read ')[2:5],'sd',g('scheduler_d')[3],'ppc',g('Servers')[1],'api',g(f'{na} × api')[3],'st',g('3 × seq')[3],'gen',g('Generator:')[1],'steal',steal,'rc',r.returncode)
    T=[t for t in csv.DictReader(open(D+'/t.csv')) if 6<=float(t['seconds'])<6+int(secs)]
    t0=int(T[0]['unix_ms']); t1=int(T[-1]['unix_ms'])
    P=[float(t['read_p99_ms']) for t in T]
    print(' med%.1f >10:%d/%d'%(sorted(P)[len(P)//2],sum(p>10 for p in P),len(P)),' '.join('%.0f'%max(P[i:i+10]) for i in range(0,len(P),10)))
    print(' p50s',' '.join('%.0f'%sorted(P[i:i+10])[len(P[i:i+10])//2] for i in range(0,len(P),10)))
    import urllib.request as u,re,glob,datetime as dt
    for n in N[:na]:
        m=u.urlopen('http://'+n['admin_address']+'/metrics').read().decode()
        print(' ',[l.split()[-1] for l in m.split('\n') if l.startswith(('lamina_api_tls_handshakes_total','go_gc_duration_seconds_count'))],end='')
    E=co.Counter()
    for f in glob.glob(D+'/c/**/*.log',recursive=True):
        if '/logs/' not in f and f.count('/')>D.count('/')+2: continue
        for l in open(f,errors='ignore'):
            m=re.search(r'(\d{4}-\d\d-\d\dT[\d:.]+).*?msg"?[=:]"([^"]*)',l)
            if m:
                t=dt.datetime.fromisoformat(m[1][:23]+'+00:00').timestamp()*1000
                if t0<t<t1: E[int(t-t0)//1000,m[2][:22]]+=1
    print(' '.join('%d:%s*%d'%(*k,v) for k,v in sorted(E.items()))[:900])
finally:
    for n in N: os.kill(n['pid'],9)
    c.kill(); c.wait(); time.sleep(.3); shutil.rmtree(D,ignore_errors=True)
