//! Real partitions: packets vanish, and neither end is told.
//!
//! The whole run moves into a network namespace of its own, which routes between one more namespace for each
//! node, or each zone. A cut is a routing rule there. The clients live beside the router and reach every node throughout, so
//! a leader that has been cut off is still asked for answers. No namespace has a name: all vanish with their
//! processes, and the host's network is never touched.

use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use rightlink_local::Host;

/// Holds the namespace that the run came from.
const ORIGIN: &str = "RIGHTLINK_TORTURE_LEFT_NAMESPACE";
const UNSHARE: [&str; 3] = ["--net", "--map-current-user", "--keep-caps"];
/// With the reverse path filter, a cut in one direction would cut the other too.
const BECOME_ROUTER: &str = "cd /proc/sys/net/ipv4 && echo 1 > ip_forward && \
                             echo 0 > conf/all/rp_filter && echo 0 > conf/default/rp_filter && ip link set lo up";
const CUT_PRIORITY: u32 = 100;

/// Proof that this process may rewire its network without harm to anyone.
pub struct OwnNamespace(());

/// Starts the program again in a new namespace, if it is not there yet. An error says why it cannot.
pub fn enter_own_namespace() -> Result<OwnNamespace> {
    let namespace = fs::read_link("/proc/self/ns/net")?;
    if env::var_os(ORIGIN).is_some_and(|origin| origin != namespace) {
        return Ok(OwnNamespace(()));
    }
    let rehearsal =
        format!("{BECOME_ROUTER} && ip link add type veth && ip rule add blackhole && nsenter --version");
    run(Command::new("unshare").args(UNSHARE).args(["sh", "-c", &rehearsal]), "")?;
    let mut again = Command::new("unshare");
    again.args(UNSHARE).arg(env::current_exe()?).args(env::args_os().skip(1)).env(ORIGIN, namespace);
    Err(again.exec().into())
}

pub struct Network {
    /// For each node, a process that keeps its namespace alive. It ends when we close its input, or die.
    keepers: Vec<Child>,
}

/// What `from` sends to `to` is lost.
#[derive(Clone, Copy)]
pub struct Cut {
    pub from: usize,
    pub to: usize,
}

impl Network {
    pub fn build(_: OwnNamespace, nodes: usize) -> Result<Network> {
        run(Command::new("sh").args(["-c", BECOME_ROUTER]), "")?;
        Ok(Network { keepers: (0..nodes).map(attach).collect::<Result<_>>()? })
    }

    pub fn hosts(&self) -> Vec<Host> {
        let host = |(node, keeper)| Host { ip: address(node, 2), launcher: launcher(keeper), zone: None };
        self.keepers.iter().enumerate().map(host).collect()
    }

    /// Takes each namespace for a zone, and deals the nodes out to them. With one for each of 1,000 nodes, the
    /// kernel's table of neighbours would overflow.
    pub fn hosts_in_zones(&self, nodes: usize) -> Vec<Host> {
        let zones = self.hosts().into_iter().map(|host| Host { zone: Some(host.ip.to_string()), ..host });
        zones.cycle().take(nodes).collect()
    }

    pub fn cut(&self, cuts: &[Cut]) -> Result<()> {
        rules("add", cuts)
    }

    pub fn mend(&self, cuts: &[Cut]) -> Result<()> {
        rules("delete", cuts)
    }
}

/// Makes a node's namespace, and a cable from there to the router.
fn attach(node: usize) -> Result<Child> {
    let mut keeper = Command::new("unshare");
    keeper.args(["--net", "sh", "-c", "echo && exec cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut keeper = keeper.process_group(0).spawn()?;
    keeper.stdout.take().context("no pipe")?.read_exact(&mut [0]).context("cannot make a namespace")?;

    let (router, host, pid) = (address(node, 1), address(node, 2), keeper.id());
    let outside = format!(
        "link add node{node} type veth peer name cable netns {pid}\n\
         address add {router}/24 dev node{node}\nlink set node{node} up\n"
    );
    run(Command::new("ip").args(["-batch", "-"]), &outside)?;
    let inside = format!(
        "link set lo up\naddress add {host}/24 dev cable\nlink set cable up\nroute add default via {router}\n"
    );
    let words = launcher(&keeper);
    run(Command::new(&words[0]).args(&words[1..]).args(["ip", "-batch", "-"]), &inside)?;
    Ok(keeper)
}

fn launcher(keeper: &Child) -> Vec<String> {
    vec!["nsenter".into(), format!("--net=/proc/{}/ns/net", keeper.id())]
}

fn address(node: usize, host: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, (node / 256) as u8, node as u8, host)
}

fn rules(verb: &str, cuts: &[Cut]) -> Result<()> {
    let rule = |cut: &Cut| {
        let (from, to) = (address(cut.from, 2), address(cut.to, 2));
        format!("rule {verb} priority {CUT_PRIORITY} from {from} to {to} blackhole\n")
    };
    run(Command::new("ip").args(["-batch", "-"]), &cuts.iter().map(rule).collect::<String>())
}

fn run(command: &mut Command, input: &str) -> Result<()> {
    let program = command.get_program().display().to_string();
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{program}`"))?;
    child.stdin.take().context("no pipe")?.write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "`{program}` failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
