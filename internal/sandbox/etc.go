package sandbox

import "fmt"

// FixedFiles are the parts of /etc that are the same on every builder.
var FixedFiles = map[string]string{
	"/etc/passwd": fmt.Sprintf("root:x:0:0::/:/bin/sh\nbuild:x:%d:%d::/tmp:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n",
		UserID, GroupID),
	"/etc/group":         fmt.Sprintf("root:x:0:\nbuild:x:%d:\nnogroup:x:65534:\n", GroupID),
	"/etc/hosts":         "127.0.0.1 localhost " + Hostname + "\n::1 localhost\n",
	"/etc/hostname":      Hostname + "\n",
	"/etc/nsswitch.conf": "passwd: files\ngroup: files\nhosts: files dns\nprotocols: files\nservices: files\n",
	"/etc/protocols": "ip 0 IP\nicmp 1 ICMP\nigmp 2 IGMP\ntcp 6 TCP\nudp 17 UDP\nipv6 41 IPv6\n" +
		"ipv6-icmp 58 IPv6-ICMP\nsctp 132 SCTP\n",
	"/etc/services": "echo 7/tcp\necho 7/udp\ndiscard 9/tcp\ndiscard 9/udp\ndaytime 13/tcp\ndaytime 13/udp\n" +
		"ftp-data 20/tcp\nftp 21/tcp\nssh 22/tcp\ntelnet 23/tcp\nsmtp 25/tcp mail\ndomain 53/tcp\ndomain 53/udp\n" +
		"http 80/tcp www\npop3 110/tcp\nntp 123/udp\nimap 143/tcp imap2\nsnmp 161/udp\nldap 389/tcp\n" +
		"https 443/tcp\nhttps 443/udp\nsubmission 587/tcp\nldaps 636/tcp\nimaps 993/tcp\npop3s 995/tcp\n" +
		"mysql 3306/tcp\npostgresql 5432/tcp postgres\nhttp-alt 8080/tcp\ngit 9418/tcp\n",
}
