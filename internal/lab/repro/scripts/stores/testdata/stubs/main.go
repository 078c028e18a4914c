// Command stubs has services that keep a record of every effect, and a proxy whose links can be cut.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type M = map[string]any

var (
	mu           sync.Mutex
	S            = M{"delay": 0.0, "flaky": 0.0, "slow": M{}, "lifetime": 6.0, "status": M{}, "stuck": M{}, "mute": M{}, "limit": M{}}
	effects      = []M{}
	seen         = map[string]ans{}
	store        = map[string][]any{}
	ds           = map[string]any{"dext/x": M{"n": 0.0}, "dext/y": M{"n": 0.0}, "dext/sum": M{"n": 0.0}}
	bank         = map[string]*[2]float64{}
	tally, notes = map[string]float64{}, map[string]float64{}
	seats        = map[string]M{}
	arrivals     = map[string][]float64{}
	late         = []M{}
	buckets      = map[string]float64{}
)

type ans struct {
	code int
	body M
}

func now() float64      { return float64(time.Now().UnixNano()) / 1e9 }
func num(v any) float64 { f, _ := v.(float64); return f }
func str(v any) string  { f, _ := v.(string); return f }
func acct(k string) *[2]float64 {
	if bank[k] == nil {
		bank[k] = &[2]float64{100, 1}
	}
	return bank[k]
}
func money(k string) M { return M{"key": k, "balance": acct(k)[0], "version": acct(k)[1]} }
func apply(service, op string, b M) ans {
	key, n, a := str(b["key"]), num(b["n"]), M{}
	e := M{"id": float64(len(effects) + 1), "op": op, "key": key, "n": n, "memo": b["memo"], "ref": b["ref"], "t": now()}
	live := func(h M) bool { return h != nil && h["over"] == nil && now() < num(h["t"])+num(S["lifetime"]) }
	switch {
	case op == "undo":
		of := effects[int(num(b["id"]))-1]
		e["of"] = of["id"]
		k := str(of["key"])
		if service == "bank" {
			acct(k)[0] -= num(of["amount"])
			acct(k)[1]++
			a = money(k)
		} else if of["op"] == "swap" {
			tally[k] = num(of["old"])
		} else if of["op"] == "bump" {
			tally[k] -= num(of["n"])
		} else if of["op"] == "ehold" {
			of["over"] = true
		}
	case service == "bank":
		if acct(key)[0]+num(b["amount"]) < 0 {
			a = money(key)
			a["why"] = "funds"
			return ans{402, a}
		}
		e["amount"] = b["amount"]
		acct(key)[0] += num(b["amount"])
		acct(key)[1]++
		a = money(key)
	case op == "swap":
		e["old"], a["old"] = tally[key], tally[key]
		tally[key] = n
	case op == "bump":
		tally[key] += n
	case op == "note":
		notes[key] = float64((int(notes[key])*31 + int(n)) % 1000003)
	case (op == "pay" || op == "hold" || op == "ehold") && n == 7:
		return ans{422, M{"why": "no"}}
	case op == "ehold":
		if live(seats[key]) {
			return ans{422, M{"why": "held"}}
		}
		seats[key] = e
	case op == "ebook":
		h := effects[int(num(b["hold"]))-1]
		e["hold"] = b["hold"]
		if !live(h) {
			e["age"] = now() - num(h["t"])
			e["over"] = h["over"]
			late = append(late, e)
			return ans{422, M{"why": "expired"}}
		}
		h["over"] = true
	case op == "book":
		e["hold"] = b["hold"]
	}
	effects = append(effects, e)
	a["id"] = e["id"]
	return ans{200, a}
}
func decide(b M) ans {
	w := M{}
	for i, x := range b["steps"].([]any) {
		s := x.(M)
		k := str(s["collection"]) + "/" + str(s["key"])
		v, ok := w[k]
		if !ok {
			v = ds[k]
		}
		stale := ans{200, M{"key": b["key"], "verdict": "stale", "step": i + 1, "found": v}}
		switch s["op"] {
		case "expect":
			if !reflect.DeepEqual(v, s["value"]) {
				return stale
			}
		case "put":
			w[k] = s["value"]
			if s["collection"] == "dr" {
				w[k] = M{"n": float64(int(num(s["value"].(M)["n"])) / 2 * 2)}
			}
		case "delete":
			w[k] = nil
		default:
			m, _ := v.(M)
			sum := num(m["n"]) + num(s["amount"])
			g := (s["min"] == nil || sum >= num(s["min"])) && (s["max"] == nil || sum <= num(s["max"]))
			if g != (s["granted"] == true) {
				return stale
			}
			if g && s["op"] == "add" {
				w[k] = M{"n": sum}
				if sum == 33 {
					return ans{200, M{"key": b["key"], "verdict": "refused", "reason": "mix_n_check"}}
				}
			}
		}
	}
	for k, v := range w {
		ds[k] = v
	}
	return ans{200, M{"key": b["key"], "verdict": "accepted"}}
}
func nap(s float64) { time.Sleep(time.Duration(s * 1e9)) }

var web = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 100}}

func services(path string, h http.Header, b M) ans {
	if path == "/outcomes" {
		out, ids := M{}, make(chan any)
		var wg sync.WaitGroup
		var m sync.Mutex
		for range 48 {
			wg.Go(func() {
				for id := range ids {
					for range 40 {
						t, _ := json.Marshal(M{"workflow": id})
						r, err := web.Post("http://"+str(b["gateway"])+"/v1/GetOutcome", "application/json", bytes.NewReader(t))
						if err == nil {
							var o M
							json.NewDecoder(r.Body).Decode(&o)
							io.Copy(io.Discard, r.Body)
							r.Body.Close()
							if r.StatusCode < 429 {
								m.Lock()
								out[str(id)] = o
								m.Unlock()
								break
							}
						}
						nap(.2)
					}
				}
			})
		}
		for _, id := range b["ids"].([]any) {
			ids <- id
		}
		close(ids)
		wg.Wait()
		return ans{200, out}
	}
	mu.Lock()
	defer mu.Unlock()
	wait := func(s float64) { mu.Unlock(); nap(s); mu.Lock() }
	switch path {
	case "/set":
		for k, v := range b {
			S[k] = v
		}
		return ans{200, M{}}
	case "/count":
		return ans{200, M{"n": len(effects)}}
	case "/outside":
		for k, v := range b {
			m, _ := ds[k].(M)
			ds[k] = M{"n": num(m["n"]) + num(v)}
		}
		return ans{200, M{}}
	case "/state":
		t, _ := json.Marshal(M{"effects": effects, "store": store, "bank": bank, "tally": tally, "notes": notes, "arrivals": arrivals, "ds": ds, "late": late})
		return ans{200, M{"raw": t}}
	}
	p := strings.SplitN(path+"/", "/", 4)
	service, op, key := p[1], p[2], strings.TrimSuffix(p[3], "/")
	luck := rand.Float64() / (num(S["flaky"]) + 1e-30)
	d := func(a, b float64) float64 {
		x := rand.Float64() * num(S["delay"])
		if a <= luck && luck < b && (service != "arena" || a > 0) {
			x += 2
		}
		return x
	}
	arrivals[service] = append(arrivals[service], now())
	if c := num(S["status"].(M)[service]) + num(S["status"].(M)[op]); c > 0 {
		return ans{int(c), M{}}
	}
	if l := num(S["limit"].(M)[service]); l > 0 {
		t := max(buckets[service], now()-0.5)
		if t > now() {
			return ans{429, M{}}
		}
		buckets[service] = t + 1/l
	}
	wait(d(0, .15) + num(S["slow"].(M)[op]))
	for S["stuck"].(M)[op] != nil {
		wait(.02)
	}
	if .15 <= luck && luck < .4 {
		return ans{503, M{}}
	}
	var a ans
	switch {
	case op == "load" && service == "bank":
		a = ans{200, money(key)}
	case op == "dload":
		if ds[key] != nil {
			a = ans{200, M{"key": strings.SplitN(key, "/", 2)[1], "value": ds[key]}}
		} else {
			a = ans{404, M{"error": "none"}}
		}
	case op == "load":
		if r := store[key]; r != nil {
			a = ans{200, M{"key": key, "value": r[0], "version": r[1]}}
		} else {
			a = ans{404, M{"error": "none"}}
		}
	case op == "store":
		a = ans{200, M{"ok": true}}
		for _, x := range b["writes"].([]any) {
			w := x.(M)
			r := store[str(w["key"])]
			if r == nil {
				r = []any{nil, 0.0}
			}
			if r[1] != w["version"] {
				a = ans{409, M{"key": w["key"], "value": r[0], "version": r[1]}}
				break
			}
			store[str(w["key"])] = []any{w["value"], num(r[1]) + 1}
		}
	case op == "tally":
		a = ans{200, M{"n": tally[key]}}
	case op == "notes":
		a = ans{200, M{"n": notes[key]}}
	case op == "lookup":
		if a = seen[key]; a.code == 0 {
			a = ans{404, M{"error": "unseen"}}
		}
	case h.Get("deadline") != "":
		if t, _ := strconv.ParseFloat(h.Get("deadline"), 64); t < now()*1000 {
			return ans{}
		}
		a = apply(service, op, b)
		seen[h.Get("reference")] = a
	default:
		k := h.Get("idempotency-key")
		if a = seen[k]; a.code == 0 || k == "" {
			if op == "decide" {
				a = decide(b)
			} else {
				a = apply(service, op, b)
			}
			seen[k] = a
		}
	}
	wait(d(.4, .55))
	if .55 <= luck && luck < .8 || S["mute"].(M)[op] != nil {
		return ans{}
	} else if .8 <= luck && luck < 1 {
		return ans{500, M{}}
	}
	return a
}

var cuts atomic.Pointer[map[string]bool]
var links = map[string]string{}

func pump(r, w net.Conn, pair string) {
	buf := make([]byte, 16384)
	defer w.Close()
	for {
		n, err := r.Read(buf)
		for (*cuts.Load())[pair] {
			nap(.02)
		}
		if _, e := w.Write(buf[:n]); e != nil || err != nil {
			return
		}
	}
}
func network(path string, b []any) ans {
	mu.Lock()
	defer mu.Unlock()
	if path == "/cut" {
		c := map[string]bool{}
		for _, p := range b {
			c[str(p.([]any)[0])+">"+str(p.([]any)[1])] = true
		}
		cuts.Store(&c)
		return ans{200, M{}}
	}
	s, t := str(b[0]), str(b[1])
	if links[s+">"+t] == "" {
		l, err := net.Listen("tcp", str(b[3]))
		if err != nil {
			panic(err)
		}
		links[s+">"+t] = l.Addr().String()
		go func() {
			for {
				c, err := l.Accept()
				if err != nil {
					continue
				}
				go func() {
					d, err := net.Dial("tcp", str(b[2]))
					if err != nil {
						c.Close()
						return
					}
					go pump(c, d, s+">"+t)
					pump(d, c, t+">"+s)
				}()
			}
		}()
	}
	return ans{200, M{"address": links[s+">"+t]}}
}
func main() {
	fmt.Println(http.ListenAndServe(os.Args[2], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var b any
		t, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		json.Unmarshal(t, &b)
		var a ans
		if os.Args[1] == "network" {
			a = network(r.URL.Path, b.([]any))
		} else {
			m, _ := b.(M)
			a = services(r.URL.Path, r.Header, m)
		}
		if os.Getenv("STUB_TRACE") != "" && os.Args[1] != "network" && strings.Count(r.URL.Path, "/") > 1 {
			o, _ := json.Marshal(a.body)
			fmt.Printf("%.3f %s %s -> %d %s\n", now(), r.URL.Path, t, a.code, o)
		}
		if a.code == 0 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(a.code)
		if raw, ok := a.body["raw"].([]byte); ok {
			w.Write(raw)
		} else {
			json.NewEncoder(w).Encode(a.body)
		}
	})))
}
