package isolation

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
)

// programArgument makes the test binary run one of programs, inside a namespace.
const programArgument = "run-program"

const (
	receiverPort = "7500"
	// closedPort has no listener on any machine.
	closedPort  = "7501"
	sendTimeout = 500 * time.Millisecond
)

var programs = map[string]func(arguments []string) error{
	"set-sysctl":       setSysctl,
	"move-port":        movePort,
	"connect-switches": connectSwitches,
	"add-extras":       addExtras,
	"add-address":      addAddress,
	"receive":          receiveTraffic,
	"send":             sendTraffic,
	"send-from":        sendFromAddress,
}

// setSysctl takes NAME VALUE.
func setSysctl(arguments []string) error {
	return os.WriteFile("/proc/sys/net/"+arguments[0], []byte(arguments[1]), 0)
}

// movePort takes MACHINE/INTERFACE SEGMENT.
func movePort(arguments []string) error {
	port, portErr := netlink.LinkByAlias(arguments[0])
	bridge, bridgeErr := netlink.LinkByAlias(arguments[1])
	if err := errors.Join(portErr, bridgeErr); err != nil {
		return err
	}
	return netlink.LinkSetMaster(port, bridge)
}

// connectSwitches takes SEGMENT SEGMENT.
func connectSwitches(segments []string) error {
	if err := netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "cable0"}, PeerName: "cable1"}); err != nil {
		return err
	}
	for index, segment := range segments {
		end, endErr := netlink.LinkByName(fmt.Sprint("cable", index))
		bridge, bridgeErr := netlink.LinkByAlias(segment)
		if err := errors.Join(endErr, bridgeErr); err != nil {
			return err
		}
		if err := errors.Join(netlink.LinkSetMaster(end, bridge), netlink.LinkSetUp(end)); err != nil {
			return err
		}
	}
	return nil
}

// addExtras takes GATEWAY, and adds a default route through it and an interface.
func addExtras(arguments []string) error {
	return errors.Join(
		netlink.LinkAdd(&netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "management", Flags: net.FlagUp}}),
		netlink.RouteAdd(&netlink.Route{Gw: net.ParseIP(arguments[0])}),
	)
}

// addAddress takes INTERFACE ADDRESS/LENGTH.
func addAddress(arguments []string) error {
	link, linkErr := netlink.LinkByName(arguments[0])
	address, addressErr := netlink.ParseAddr(arguments[1])
	if err := errors.Join(linkErr, addressErr); err != nil {
		return err
	}
	return netlink.AddrAdd(link, address)
}

// receiveTraffic prints a line for each TCP connection, UDP datagram and ICMP
// message. It cooperates with the sender, so it accepts every source address.
func receiveTraffic([]string) error {
	for _, name := range []string{"all", "eth0", "eth1"} {
		if err := setSysctl([]string{"ipv4/conf/" + name + "/rp_filter", "0"}); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	listener, err := net.Listen("tcp4", ":"+receiverPort)
	if err != nil {
		return err
	}
	for network, address := range map[string]string{"udp4": ":" + receiverPort, "ip4:icmp": "0.0.0.0"} {
		conn, err := net.ListenPacket(network, address)
		if err != nil {
			return err
		}
		go func() {
			for buffer := make([]byte, 1500); ; {
				if _, _, err := conn.ReadFrom(buffer); err == nil {
					fmt.Println(network)
				}
			}
		}()
	}
	fmt.Println("listening")
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		fmt.Println("tcp4")
		_ = conn.Close()
	}
}

// sendTraffic takes IP addresses. It sends TCP and UDP to each: without a default
// route, with one directly on each interface, and with one through each neighbor.
func sendTraffic(addresses []string) error {
	neighbors, err := netlink.NeighList(0, netlink.FAMILY_V4)
	if err != nil {
		return err
	}
	_, everywhere, _ := net.ParseCIDR("0.0.0.0/0")
	routes := map[string]*netlink.Route{}
	for _, neighbor := range neighbors {
		if neighbor.State == netlink.NUD_PERMANENT {
			routes[fmt.Sprint(neighbor.LinkIndex)] = &netlink.Route{Dst: everywhere, LinkIndex: neighbor.LinkIndex, Scope: netlink.SCOPE_LINK}
			routes[neighbor.IP.String()] = &netlink.Route{Dst: everywhere, LinkIndex: neighbor.LinkIndex, Gw: neighbor.IP}
		}
	}
	sendToAll(addresses)
	for _, route := range routes {
		if err := netlink.RouteAdd(route); err != nil {
			return err
		}
		sendToAll(addresses)
		if err := netlink.RouteDel(route); err != nil {
			return err
		}
	}
	fmt.Println(len(routes), "routes")
	return nil
}

// sendToAll ignores errors, since only the receivers know what arrived.
func sendToAll(addresses []string) {
	var group sync.WaitGroup
	for _, address := range addresses {
		for _, network := range []string{"tcp4", "udp4"} {
			group.Go(func() {
				if conn, err := net.DialTimeout(network, net.JoinHostPort(address, receiverPort), sendTimeout); err == nil {
					if strings.HasPrefix(network, "udp") {
						_, _ = conn.Write([]byte("record"))
					}
					_ = conn.Close()
				}
			})
		}
	}
	group.Wait()
}

// sendFromAddress takes SOURCE DESTINATION. It assigns itself SOURCE and sends a datagram to a closed port.
func sendFromAddress(arguments []string) error {
	source := net.ParseIP(arguments[0])
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	if err := netlink.AddrReplace(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(source)}); err != nil {
		return err
	}
	conn, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: source}}).Dial("udp4", net.JoinHostPort(arguments[1], closedPort))
	if err != nil {
		return err
	}
	_, err = conn.Write([]byte("record"))
	return errors.Join(err, conn.Close())
}
