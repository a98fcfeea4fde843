import json,sys
L=lambda t:{c['name']:c for c in json.loads(open(f'/tmp/apicpu/br-{t}/out').read().strip().split('\n')[-1])['cases']}
A=[L(t) for t in sys.argv[1].split(',')];B=[L(t) for t in sys.argv[2].split(',')]
o=[]
for n in A[0]:
    f=lambda R,k:[round(r[n].get(k,0)) for r in R]
    a,b=f(A,'calls_per_second'),f(B,'calls_per_second')
    o.append((max(b)/max(max(a),1),n,a,b,f(A,'server_cpu_us_per_call'),f(B,'server_cpu_us_per_call')))
for x in sorted(o)[:int(sys.argv[3])]: print('%.2f'%x[0],*x[1:])
print('median %.2f'%sorted(o)[len(o)//2][0])
