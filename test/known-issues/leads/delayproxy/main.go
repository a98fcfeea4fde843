// Command delayproxy delays TCP connections on loopback. A connection to 127.D.H.L on -port is
// forwarded to port 256*H+L of 127.0.0.1, with a delay of D milliseconds in each direction. A connection
// with exactly one end among the nodes of -slow-link-file gets that file's extra delay too.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

var (
	port           = flag.Int("port", 0, "port to listen on")
	bytesPerSecond = flag.Int("bytes-per-second", 0, "throughput of each connection in each direction; 0 for no limit")
	slowLinkFile   = flag.String("slow-link-file", "", "path of a JSON slowLink, which is read every 10 ms")
)

// slowLink names nodes by the ports on which they listen, and by the source addresses of their connections.
type slowLink struct {
	Ports             []int    `json:"ports"`
	SourceAddresses   []string `json:"source_addresses"`
	DelayMilliseconds int      `json:"delay_milliseconds"`
}

var currentSlowLink atomic.Pointer[slowLink]

func pollSlowLinkFile() {
	for range time.Tick(10 * time.Millisecond) {
		var link slowLink
		if content, err := os.ReadFile(*slowLinkFile); err == nil && json.Unmarshal(content, &link) == nil {
			currentSlowLink.Store(&link)
		}
	}
}

func getExtraDelay(sourceAddress string, serverPort int) time.Duration {
	link := currentSlowLink.Load()
	if link == nil || slices.Contains(link.SourceAddresses, sourceAddress) == slices.Contains(link.Ports, serverPort) {
		return 0
	}
	return time.Duration(link.DelayMilliseconds) * time.Millisecond
}

type chunk struct {
	data    []byte
	dueTime time.Time
}

func copyWithDelay(destination, source net.Conn, getDelay func() time.Duration) {
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		var sentTime time.Time
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			if now := time.Now(); sentTime.Before(now) {
				sentTime = now
			}
			if *bytesPerSecond > 0 {
				sentTime = sentTime.Add(time.Duration(count) * time.Second / time.Duration(*bytesPerSecond))
			}
			chunks <- chunk{append([]byte(nil), buffer[:count]...), sentTime.Add(getDelay())}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		if _, err := destination.Write(next.data); err != nil {
			source.Close()
		}
	}
	destination.Close()
}

func serveConnection(client net.Conn) {
	address := client.LocalAddr().(*net.TCPAddr).IP.To4()
	sourceAddress, serverPort := client.RemoteAddr().(*net.TCPAddr).IP.String(), int(address[2])<<8|int(address[3])
	getDelay := func() time.Duration {
		return time.Duration(address[1])*time.Millisecond + getExtraDelay(sourceAddress, serverPort)
	}
	server, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", serverPort))
	if err != nil {
		time.Sleep(2 * getDelay())
		client.Close()
		return
	}
	go copyWithDelay(client, server, getDelay)
	copyWithDelay(server, client, getDelay)
}

func main() {
	flag.Parse()
	go pollSlowLinkFile()
	listener, err := net.Listen("tcp4", fmt.Sprint(":", *port))
	for err == nil {
		var client net.Conn
		client, err = listener.Accept()
		if err == nil {
			go serveConnection(client)
		}
	}
	log.Fatal(err)
}
