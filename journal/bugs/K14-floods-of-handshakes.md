# K14: one machine could take up all of a server's handshakes

It was a known limit, whose remedy was a firewall. It is the same bug as [N4](N4-idle-connections.md), which has the account.
