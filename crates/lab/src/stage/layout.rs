//! Which process runs on which machine, and on which port.

use anyhow::{Context, Result, bail, ensure};
use qm_net::Ports;
use qm_primitives::NODES;
use qm_protocol::least_relays;

use super::curtain::Company;
use super::{Member, Role};

const DEFAULT_FIRST_PORT: u16 = 7400;
/// Its own, consensus's, and the monitor's.
const PORTS_A_SERVER: u16 = 3;
/// On one machine.
const VALIDATORS: usize = 4;

/// One machine.
#[derive(Debug)]
pub struct Machine {
    /// As the hosts file spells it. It also names the machine's folder.
    pub name: String,
    /// What the others dial.
    pub address: String,
    first_port: u16,
    /// Its processes.
    pub members: Vec<Member>,
}

/// Every machine.
#[derive(Debug)]
pub struct Layout {
    /// In the order of the hosts file.
    pub machines: Vec<Machine>,
    /// Keeps another local venue from choosing the same ports.
    _claim: Option<Ports>,
}

impl Machine {
    /// The first of a server's ports.
    pub fn port(&self, member: Member) -> Option<u16> {
        let place = self.members.iter().filter(|other| other.role.is_server()).position(|&other| other == member)?;
        self.first_port.checked_add(u16::try_from(place).ok()?.checked_mul(PORTS_A_SERVER)?)
    }
}

impl Layout {
    /// Reads a hosts file. Each line is an address, with the first port to use if that is not 7400, and then the
    /// processes that run there.
    pub fn parse(text: &str) -> Result<Self> {
        let mut machines = Vec::<Machine>::new();
        for line in text.lines() {
            let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
            let Some(name) = words.next() else { continue };
            let (address, first_port) = match name.rsplit_once(':') {
                Some((address, port)) => (address, port.parse().with_context(|| format!("{name} has a bad port"))?),
                None => (name, DEFAULT_FIRST_PORT),
            };
            ensure!(first_port < 60_000, "{name} must have a port below 60000");
            ensure!(machines.iter().all(|other| other.name != name), "{name} has two lines");
            let members = words.map(str::parse).collect::<Result<_>>()?;
            machines.push(Machine { name: name.into(), address: address.into(), first_port, members });
        }
        let layout = Self { machines, _claim: None };
        for role in Role::ALL {
            let count = layout.count(role);
            ensure!(role.counts().contains(&count), "a venue cannot have {count} of {}", role.name());
            if let Some(missing) = role.members(count).find(|&member| layout.machine_of(member).is_none()) {
                bail!("{missing} is missing: number each kind of process from 0, and name each once");
            }
        }
        Ok(layout)
    }

    /// A whole venue on this machine's loopback, on ports that are free, with the fewest relays that will do.
    pub fn loopback(traders: u32, recorded: bool) -> Result<Self> {
        Self::loopback_with(least_relays(traders), traders, recorded)
    }

    /// The same, with so many relays.
    pub fn loopback_with(relays: usize, traders: u32, recorded: bool) -> Result<Self> {
        let most = usize::from(Ports::COUNT / PORTS_A_SERVER) - VALIDATORS - NODES - 1;
        ensure!(relays <= most, "one machine runs at most {most} relays: for {relays}, use `replay prepare --hosts`");
        let trader_processes = traders.div_ceil(2_500).clamp(2, 16) as usize;
        let counts = [VALIDATORS, NODES, relays, trader_processes, 1, 1, recorded.into()];
        let members: Vec<_> = Role::ALL.into_iter().zip(counts).flat_map(|(role, count)| role.members(count)).collect();
        let claim = Ports::claim()?;
        let first_port = claim.port(0);
        let machine = Machine { name: "local".into(), address: "127.0.0.1".into(), first_port, members };
        Ok(Self { machines: vec![machine], _claim: Some(claim) })
    }

    /// A port that a local venue has claimed, and that none of its members uses. The next is free too.
    pub fn spare_port(&self) -> u16 {
        let machine = &self.machines[0];
        machine.first_port + PORTS_A_SERVER * machine.members.iter().filter(|it| it.role.is_server()).count() as u16
    }

    /// How many processes have this role.
    pub fn count(&self, role: Role) -> usize {
        self.machines.iter().flat_map(|machine| &machine.members).filter(|member| member.role == role).count()
    }

    /// Where a process runs.
    pub fn machine_of(&self, member: Member) -> Option<&Machine> {
        self.machines.iter().find(|machine| machine.members.contains(&member))
    }

    /// A machine's place in a recorded run on several. The recorder's listens on the port after its servers'.
    pub fn company(&self, of: &Machine) -> Option<Company> {
        let head = self.machine_of(Member { role: Role::Recorder, index: 0 }).filter(|_| self.machines.len() > 1)?;
        let servers = head.members.iter().filter(|member| member.role.is_server()).count() as u16;
        let numbered = || (0..).zip(&self.machines);
        let others = || numbered().filter(|(_, machine)| machine.name != head.name);
        let plays = |machine: &Machine| machine.members.iter().any(|member| member.role.is_player());
        Some(Company {
            address: format!("{}:{}", head.address, head.first_port + servers * PORTS_A_SERVER),
            machine: numbered().find(|(_, machine)| machine.name == of.name)?.0,
            others: others().map(|(number, _)| number).collect(),
            players: others().filter(|(_, machine)| plays(machine)).map(|(number, _)| number).collect(),
        })
    }

    /// The `host:port` of each server with this role.
    pub fn addresses(&self, role: Role) -> Vec<String> {
        let address = |member| {
            let machine = self.machine_of(member)?;
            Some(format!("{}:{}", machine.address, machine.port(member)?))
        };
        role.members(self.count(role)).filter_map(address).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTS: &str = "a node0 node1 node2 node3 node4 node5 # most of them\n\
        b:9000 traders0 node6 validator0 validator1 validator2 validator3\n\nc relay0 relay1 makers0 prices0";

    #[test]
    fn servers_on_one_machine_get_ports_of_their_own() {
        assert_eq!(Layout::parse(HOSTS).unwrap().addresses(Role::Node)[4..], ["a:7412", "a:7415", "b:9000"]);
    }

    #[test]
    fn a_hosts_file_with_a_gap_or_a_double_says_so() {
        let error = |from, to| Layout::parse(&HOSTS.replace(from, to)).unwrap_err().to_string();
        assert!(error("node5", "node4").starts_with("node5 is missing"));
        assert_eq!(error("relay1", ""), "a venue cannot have 1 of relay");
    }

    #[test]
    fn a_local_venue_has_relays_enough_for_its_traders() {
        let relays = |traders| Layout::loopback(traders, true).map(|layout| layout.count(Role::Relay));
        assert_eq!([10, 16_384, 16_385, 40_000].map(|traders| relays(traders).unwrap()), [2, 2, 3, 5]);
        assert!(relays(200_000).unwrap_err().to_string().ends_with("`replay prepare --hosts`"));
    }

    #[test]
    fn two_local_venues_never_share_a_port() {
        let [one, other] = [(); 2].map(|()| Layout::loopback(10, true).unwrap());
        assert!(one.addresses(Role::Node).iter().all(|address| !other.addresses(Role::Node).contains(address)));
    }
}
