package etcd

import "net"

// giveUpOnLoss does nothing here, where clusters are local and lose no packets.
func giveUpOnLoss(net.Conn) {}
