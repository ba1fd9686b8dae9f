use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use retune_controller::store::{EtcdAccess, EtcdTls};

use super::*;

struct Members {
    processes: Vec<Child>,
    addresses: Vec<String>,
    tls: Option<EtcdTls>,
    dir: tempfile::TempDir,
}

impl Members {
    fn start(count: usize) -> Members {
        Members::start_with(count, false)
    }

    fn start_with(count: usize, guarded: bool) -> Members {
        let dir = tempfile::tempdir().unwrap();
        // An address of its own, on which no outgoing connection takes a port before etcd can.
        let host = format!("127.{}.{}.2", rand::random_range(1..255), rand::random::<u8>());
        let ports: Vec<_> = (0..2 * count).map(|_| TcpListener::bind((host.as_str(), 0)).unwrap()).collect();
        let urls: Vec<_> =
            ports.iter().map(|port| format!("http://{}", port.local_addr().unwrap())).collect();
        drop(ports);
        let (clients, peers) = urls.split_at(count);
        let clients: Vec<_> =
            clients.iter().map(|url| url.replace("http", if guarded { "https" } else { "http" })).collect();
        let tls = guarded.then(|| credentials(&host));
        let mut flags = Vec::new();
        if let Some(EtcdTls { authority, certificate, key }) = &tls {
            for (flag, pem) in [("trusted-ca-file", authority), ("cert-file", certificate), ("key-file", key)]
            {
                std::fs::write(dir.path().join(flag), pem).unwrap();
                flags.push(format!("--{flag}={}", dir.path().join(flag).display()));
            }
            flags.push("--client-cert-auth".into());
        }
        let all: Vec<_> = peers.iter().enumerate().map(|(index, url)| format!("m{index}={url}")).collect();
        let processes = (0..count).map(|index| {
            Command::new("etcd")
                .args(["--name", &format!("m{index}"), "--initial-cluster", &all.join(",")])
                .args(["--listen-client-urls", &clients[index], "--advertise-client-urls", &clients[index]])
                .args(["--listen-peer-urls", &peers[index], "--initial-advertise-peer-urls", &peers[index]])
                .args(["--pre-vote", "--data-dir"])
                .arg(dir.path().join(index.to_string()))
                .args(&flags)
                .stderr(Stdio::null())
                .spawn()
                .expect("these tests need etcd, from Debian's etcd-server")
        });
        Members { processes: processes.collect(), addresses: clients, tls, dir }
    }

    fn store(&self, controller: &str) -> Store {
        Store::etcd(EtcdAccess { members: self.addresses.clone(), tls: self.tls.clone() }, "test", controller)
    }

    /// Flips the lowest bit of the byte that `locate` picks after each `text` in a member's database.
    fn flip(&self, member: usize, text: &[u8], locate: impl Fn(&[u8]) -> usize) {
        // A defragmentation has etcd store all that it has applied.
        self.ask(member, &["get", "anything"]);
        self.ask(member, &["defrag"]);
        let path = self.dir.path().join(format!("{member}/member/snap/db"));
        let (bytes, file) =
            (std::fs::read(&path).unwrap(), std::fs::File::options().write(true).open(path).unwrap());
        let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(text)));
        assert!(!places.is_empty());
        for at in places.into_iter().map(|at| at + locate(&bytes[at..])) {
            file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
        }
    }

    fn ask(&self, member: usize, words: &[&str]) -> Vec<u8> {
        let flags = ["--command-timeout=60s", "--dial-timeout=60s", "--endpoints", &self.addresses[member]];
        Command::new("etcdctl").args(flags).args(words).output().unwrap().stdout
    }

    fn await_equal_records(&self) {
        let (began, records) =
            (Instant::now(), |member| self.ask(member, &["get", "--prefix", "retune/test/rec"]));
        while records(0).is_empty() || records(0) != records(1) || records(1) != records(2) {
            assert!(began.elapsed() < Duration::from_secs(60), "the members still differ");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    fn signal(&self, member: usize, signal: Signal) {
        kill(Pid::from_raw(self.processes[member].id() as i32), signal).unwrap();
    }
}

/// One certificate, for both ends.
fn credentials(host: &str) -> EtcdTls {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new([host.into()]).unwrap().signed_by(&key, &authority).unwrap();
    EtcdTls {
        authority: authority.pem().into(),
        certificate: certificate.pem().into(),
        key: key.serialize_pem().into(),
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

#[tokio::test]
async fn a_rival_takes_over_with_every_record() {
    let members = Members::start(1);
    let mut first = members.store("first");
    assert!(elected(&mut first).await.is_empty());
    let mut second = members.store("second");
    let written = write_some(&mut first).await;
    drop(first);
    let resigned = Instant::now();
    assert!(elected(&mut second).await == written);
    println!("took over after {:?}", resigned.elapsed());
}

#[tokio::test]
async fn etcd_may_demand_a_certificate() {
    let members = Members::start_with(1, true);
    let mut store = members.store("only");
    elected(&mut store).await;
    write_some(&mut store).await;
}

#[tokio::test]
async fn history_is_compacted() {
    let members = Members::start(1);
    let mut store = members.store("only");
    elected(&mut store).await;
    let is_compacted = || {
        let mut call = TcpStream::connect(members.addresses[0].trim_start_matches("http://")).unwrap();
        let body = r#"{"key": "AA==", "revision": 2}"#;
        write!(call, "POST /v3/kv/range HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        std::io::read_to_string(call).unwrap().contains("has been compacted")
    };
    let began = Instant::now();
    while !is_compacted() {
        assert!(began.elapsed() < Duration::from_secs(90), "the first revision is still there");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn a_superseded_leader_commits_nothing() {
    let members = Members::start(1);
    let mut old = members.store("same");
    elected(&mut old).await;
    // One of the same name takes over at once, so the old leader has had no warning.
    let mut new = members.store("same");
    elected(&mut new).await;
    old.commit(put("stale", "x"));
    assert!(matches!(next(&mut old).await, StoreEvent::Deposed));
    old.commit(put("later", "x"));
    drop(new);
    assert!(elected(&mut old).await.is_empty());
}

/// The records must hold every reported commit, and at most the one that was under way besides.
#[tokio::test]
async fn commits_go_on_exactly_once_while_each_member_freezes_and_one_dies() {
    let members = Members::start(3);
    let mut store = members.store("only");
    elected(&mut store).await;
    let mut count = 0;
    let faults = [(0, Signal::SIGSTOP), (1, Signal::SIGSTOP), (2, Signal::SIGSTOP), (0, Signal::SIGKILL)];
    for (member, signal) in faults {
        store.commit(put(&format!("{count:04}"), "x"));
        members.signal(member, signal);
        let (goal, struck) = (count + 20, Instant::now());
        while count < goal {
            match next(&mut store).await {
                StoreEvent::Committed => count += 1,
                StoreEvent::Deposed => {
                    let found = elected(&mut store).await.len();
                    assert!(found == count || found == count + 1);
                    count = found;
                }
                _ => panic!("elected while leading"),
            }
            if count < goal {
                store.commit(put(&format!("{count:04}"), "x"));
            }
        }
        println!("{signal} to member {member}: 20 commits took {:?}", struck.elapsed());
        members.signal(member, Signal::SIGCONT);
    }
    drop(store);
    assert_eq!(elected(&mut members.store("next")).await.len(), count);
}

#[tokio::test]
async fn a_flipped_bit_in_one_member_is_not_believed_and_is_repaired() {
    const VALUE: &[u8] = b"a value that can be found in the file";
    let members = Members::start(3);
    let mut first = members.store("only");
    elected(&mut first).await;
    first.commit(put("a", VALUE));
    assert!(matches!(next(&mut first).await, StoreEvent::Committed));
    drop(first);

    let (path, began) = (members.dir.path().join("0/member/snap/db"), Instant::now());
    let mut places = Vec::new();
    while places.is_empty() {
        assert!(began.elapsed() < Duration::from_secs(60), "etcd never stored the value");
        tokio::time::sleep(Duration::from_millis(500)).await;
        let bytes = std::fs::read(&path).unwrap();
        places.extend((0..bytes.len()).filter(|&at| bytes[at..].starts_with(VALUE)));
    }
    let file = std::fs::File::options().write(true).open(path).unwrap();
    places.into_iter().for_each(|at| file.write_all_at(&[VALUE[0] ^ 1], at as u64).unwrap());

    assert_eq!(elected(&mut members.store("only")).await, put("a", VALUE));
    let damaged = EtcdAccess { members: members.addresses[..1].into(), tls: None };
    assert_eq!(elected(&mut Store::etcd(damaged, "test", "only")).await, put("a", VALUE));
}

async fn commits_reach_all_members_despite_a_damaged_head(member: usize, locate: fn(&[u8]) -> usize) {
    let members = Members::start(3);
    let mut first = members.store("only");
    elected(&mut first).await;
    first.commit(put("a", "old"));
    assert!(matches!(next(&mut first).await, StoreEvent::Committed));
    drop(first);
    members.flip(member, b"retune/test/head\x10", locate);

    let mut second = members.store("only");
    assert_eq!(elected(&mut second).await, put("a", "old"));
    second.commit(put("a", "new"));
    assert!(matches!(next(&mut second).await, StoreEvent::Committed));
    members.await_equal_records();
    drop(second);
    members.signal(1 - member, Signal::SIGKILL);
    assert_eq!(elected(&mut members.store("only")).await, put("a", "new"));
}

#[tokio::test]
async fn a_flipped_bit_in_the_revision_of_one_members_head_loses_no_commit() {
    for member in [0, 1] {
        // The key is followed by the revision of its creation, and by that of its last change. Each has a tag.
        commits_reach_all_members_despite_a_damaged_head(member, |_| "retune/test/head".len() + 3).await;
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_value_of_one_members_head_loses_no_commit() {
    for member in [0, 1] {
        let in_the_nonce = |bytes: &[u8]| bytes.windows(5).position(|it| it == b"only ").unwrap() + 8;
        commits_reach_all_members_despite_a_damaged_head(member, in_the_nonce).await;
    }
}

#[tokio::test]
async fn the_leader_repairs_every_member_without_an_election() {
    let members = Members::start(3);
    let mut store = members.store("only");
    elected(&mut store).await;
    store.commit(put("a key", "a value"));
    assert!(matches!(next(&mut store).await, StoreEvent::Committed));
    members.flip(0, b"a value", |_| 0);
    members.await_equal_records();
    members.flip(2, b"a key", |_| 0);
    members.await_equal_records();
    drop(store);
    assert_eq!(elected(&mut members.store("only")).await, put("a key", "a value"));
}

#[tokio::test]
async fn an_earlier_release_that_is_elected_again_and_again_without_a_commit_is_deposed() {
    let members = Members::start(1);
    let mut first = members.store("first");
    elected(&mut first).await;
    let written = write_some(&mut first).await;
    drop(first);
    let elect_the_old_one = || {
        let words = ["--endpoints", &members.addresses[0], "put", "retune/test/head", "old 0123456789abcdef"];
        assert!(Command::new("etcdctl").args(words).output().unwrap().status.success());
    };
    elect_the_old_one();
    let restarts = async {
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            elect_the_old_one();
        }
    };
    let mut second = members.store("second");
    tokio::select! {
        records = elected(&mut second) => assert!(records == written),
        _ = restarts => {}
    }
}

#[tokio::test]
async fn a_controller_that_resigns_and_is_restarted_at_once_lets_a_rival_lead() {
    let members = Members::start(1);
    let mut first = members.store("first");
    elected(&mut first).await;
    let restarts = async {
        loop {
            first.resign().await;
            first = members.store("first");
            elected(&mut first).await;
        }
    };
    let mut second = members.store("second");
    tokio::select! {
        _ = elected(&mut second) => {}
        _ = restarts => {}
    }
}

#[tokio::test]
async fn after_a_change_of_voters_a_commit_is_reported_only_once_a_later_write_is_stored() {
    let members = Members::start(3);
    let mut store = members.store("only");
    elected(&mut store).await;
    write_some(&mut store).await;
    let field = |member, key: &str, name: &str| {
        let text = String::from_utf8(members.ask(member, &["get", key, "-w", "fields"])).unwrap();
        text.lines().find_map(|line| line.strip_prefix(&format!("\"{name}\" : "))?.parse::<u64>().ok())
    };
    let (third, began) = (format!("{:x}", field(2, "a", "MemberID").unwrap()), Instant::now());
    while String::from_utf8_lossy(&members.ask(0, &["member", "list"])).contains(&third) {
        assert!(began.elapsed() < Duration::from_secs(90), "etcd did not remove the member");
        members.ask(0, &["member", "remove", &third]);
    }
    store.commit(put("a", "last"));
    assert!(matches!(next(&mut store).await, StoreEvent::Committed));
    drop(store);
    let revision = |key| field(0, key, "ModRevision").unwrap();
    assert!(revision("retune/test/head") > revision("retune/test/records/a"));
}
