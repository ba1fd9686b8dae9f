//! Which release each process runs, and whether the cluster version may be raised.
//!
//! Every link to the leader begins with the caller's [`Identity`]. A standby controller has such a link too, for the
//! client that would fill absent sources. So nothing is stored, and a new leader learns it all again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::callers::Callers;
use super::observed::Observed;
use crate::model::view::{ClusterVersion, OtherVersion, Versions};
use crate::wire::report::ClientReport;
use crate::wire::request::RequestError;
use crate::wire::status::{ProcessRole, ProcessStatus, Status, describe_part};
use crate::{Identity, Link, Right, Time};

/// How long a new leader gives all processes to find it, before it judges an upgrade.
const ROLL_CALL: Duration = Duration::from_secs(5);
/// How long it gives its clients to find it by themselves, or many would stay on a detour that they do not need.
const DIRECT_CALLS_ONLY: Duration = Duration::from_millis(1500);
/// A refusal names at most so many obstacles, and counts the rest.
const MAX_NAMED: usize = 6;

/// The identities of the leader and of its callers.
pub struct Releases {
    own: Identity,
    /// How many controllers the cluster file lists.
    controllers: usize,
    term_began: Time,
    callers: BTreeMap<Link, Identity>,
}

/// A process that does not speak the new version, or is not known to.
struct Obstacle {
    text: String,
    /// Whether `--force` may shut it out. The leader and the live nodes carry the stream, so they are never shut out.
    can_be_forced: bool,
}

impl Releases {
    pub fn new(now: Time, own: Identity, controllers: usize) -> Releases {
        Releases { own, controllers, term_began: now, callers: BTreeMap::new() }
    }

    pub fn own_versions(&self) -> Versions {
        self.own.versions
    }

    /// The newest version that any node or controller speaks.
    pub fn newest_of_servers(&self, callers: &Callers) -> ClusterVersion {
        let servers = self
            .callers
            .iter()
            .filter(|&(&link, it)| it.controller.is_some() || callers.node_of(link).is_some());
        servers.fold(self.own.versions.newest, |newest, (_, it)| newest.max(it.versions.newest))
    }

    pub fn hear(&mut self, link: Link, right: Right, mut identity: Identity) {
        identity.controller.take_if(|_| right != Right::Member);
        self.callers.insert(link, identity);
    }

    pub fn lost(&mut self, link: Link) {
        self.callers.remove(&link);
    }

    /// The callers that do not speak `version`.
    pub fn shut_out_by(&self, version: ClusterVersion) -> Vec<(Link, OtherVersion)> {
        self.callers
            .iter()
            .filter_map(|(&link, it)| Some((link, it.versions.check(version).err()?)))
            .collect()
    }

    /// One entry for each process, however many links it has.
    pub fn processes(&self, seen: Observed, callers: &Callers) -> Vec<ProcessStatus> {
        let (mut controllers, mut nodes) = (BTreeMap::new(), Vec::new());
        let mut clients = BTreeMap::<u64, (&Identity, BTreeSet<String>)>::new();
        // The link of a machine that has vanished stays open for a while, so only a server's newest link counts.
        for (&link, identity) in &self.callers {
            match (&identity.controller, callers.node_of(link)) {
                (_, Some(node)) if seen.membership.detector().link(node) != Some(link) => {}
                (_, Some(node)) => {
                    nodes.push(describe(ProcessRole::Node, seen.view().roster.name(node).into(), identity))
                }
                (Some(address), None) => _ = controllers.insert(address, identity),
                (None, None) => {
                    let (_, tasks) = clients.entry(identity.id).or_insert((identity, BTreeSet::new()));
                    tasks.extend(task_of(seen, link));
                }
            }
        }
        controllers.extend(self.own.controller.iter().map(|address| (address, &self.own)));
        let controllers = controllers
            .into_iter()
            .map(|(address, it)| describe(ProcessRole::Controller, address.clone(), it));
        let clients = clients
            .into_values()
            .map(|(it, tasks)| describe(ProcessRole::Client, Vec::from_iter(tasks).join(", "), it));
        controllers.chain(nodes).chain(clients).collect()
    }

    pub fn takes_detours(&self, now: Time) -> bool {
        now >= self.term_began + DIRECT_CALLS_ONLY
    }

    pub fn has_called_the_roll(&self, now: Time) -> bool {
        now >= self.term_began + ROLL_CALL
    }

    /// Fails unless the cluster that `status` describes can go to version `to`. The error names whoever is in the way.
    pub fn check_upgrade(
        &self,
        status: &Status,
        to: ClusterVersion,
        force: bool,
    ) -> Result<(), RequestError> {
        let away = self.absentees(status).into_iter().map(|text| Obstacle { text, can_be_forced: true });
        let obstacles = old_processes(status, to).chain(away).filter(|it| !(force && it.can_be_forced));
        let mut obstacles = Vec::from_iter(obstacles);
        obstacles.sort_by_key(|it| it.can_be_forced);
        let remedy = match obstacles.first() {
            None => return Ok(()),
            Some(first) if first.can_be_forced => "run the new release there, or shut them out with --force",
            Some(_) => "run the new release there",
        };
        let mut texts = Vec::from_iter(obstacles.iter().take(MAX_NAMED).map(|it| it.text.clone()));
        texts.extend(
            (obstacles.len() > MAX_NAMED).then(|| format!("and {} more", obstacles.len() - MAX_NAMED)),
        );
        Err(format!("not all are known to speak version {to}; {remedy}:\n{}", texts.join("\n")).into())
    }

    /// Those who belong to the cluster and have no link to the leader. They may be at work with any release.
    fn absentees(&self, status: &Status) -> Vec<String> {
        let named = |role| status.processes.iter().filter(move |it| it.role == role).map(|it| &it.name);
        let lacking = self.controllers.saturating_sub(named(ProcessRole::Controller).count());
        let controllers =
            (lacking > 0).then(|| format!("controllers that are away: {lacking} of {}", self.controllers));
        let heard = BTreeSet::from_iter(named(ProcessRole::Node));
        let nodes = status.nodes.iter().filter(|node| !heard.contains(&node.name));
        let mut all = Vec::from_iter(controllers);
        all.extend(nodes.map(|node| format!("node {} is away", node.name)));
        if let Some(run) = status.run.as_ref().filter(|_| status.state == "running") {
            let sources = run.sources.iter().filter(|it| !it.connected && !it.absent && it.end.is_none());
            all.extend(sources.map(|it| {
                format!("source {} {}..{}{} is away", it.input, it.range.0, it.range.1, it.other_axes)
            }));
            let readers = run.subscriptions.iter().filter(|it| !it.connected && !it.best_effort);
            all.extend(readers.map(|it| format!("reader {} is away", it.name)));
        }
        all
    }
}

fn old_processes(status: &Status, to: ClusterVersion) -> impl Iterator<Item = Obstacle> {
    status.processes.iter().filter(move |it| !it.versions.contains(to)).map(|it| Obstacle {
        text: format!("{it} speaks {}", it.versions),
        can_be_forced: match it.role {
            ProcessRole::Controller => it.name != status.controller,
            ProcessRole::Node => {
                !status.nodes.iter().any(|node| node.name == it.name && node.state != "down")
            }
            ProcessRole::Client => true,
        },
    })
}

fn describe(role: ProcessRole, name: String, identity: &Identity) -> ProcessStatus {
    let Identity { host, pid, release, versions, .. } = identity.clone();
    ProcessStatus { role, name, host, pid, release, versions }
}

/// What the client on this link feeds or reads.
fn task_of(seen: Observed, link: Link) -> Option<String> {
    match &seen.progress.clients().get(&link)?.report {
        ClientReport::Nothing => None,
        ClientReport::Source(report) => {
            let (graph, source) =
                (&seen.current(Some(report.run)).ok()?.graph, seen.view().sources.get(report.source)?);
            let part = describe_part(graph, source.input, &source.range);
            Some(format!("source {} {part}", graph.inputs[source.input].name))
        }
        ClientReport::Consumer(report) => Some(format!("reader {}", report.subscription)),
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::controller::{Controller, Effect};
    use crate::model::view::{Head, Profile, View};
    use crate::wire::request::{Origin, Request};
    use crate::{Message, Net, StateMachine};

    const OLD: Versions = Versions::new(6, 7);
    const NEW: Versions = Versions::new(7, 8);
    const OPERATOR: u64 = 0;

    /// A cluster at version 7, whose leader is the first of two controllers, and the number of its last request.
    struct Cluster(Controller, u64);

    fn identity(pid: u64, versions: Versions) -> Identity {
        Identity { versions, ..Identity::new(pid, "h".into(), pid as u32) }
    }

    impl Cluster {
        fn led_by(versions: Versions) -> Cluster {
            let mut view = View::default();
            *view.cluster_version.edit(crate::ViewVersion(1)) = OLD.newest;
            Cluster::of(view, versions)
        }

        fn of(view: View, versions: Versions) -> Cluster {
            let leader = Controller::new(
                view,
                Default::default(),
                "c0".into(),
                9,
                crate::fixture::build,
                1,
                Time::ZERO,
            );
            Cluster(leader.with_identity(identity(9, versions), 2), 0)
        }

        fn send(&mut self, link: u64, message: Message) {
            self.0.receive(ROLL_CALL, Link::Caller(link), message, Bytes::new());
        }

        fn start_node(&mut self, link: u64, versions: Versions) {
            let (profile, have) = (Profile { name: "n".into(), ..Profile::default() }, Head::default());
            self.send(link, Message::Hello(Box::new(identity(link, versions))));
            self.send(link, Message::Join { profile, boot: link, predecessor: None, have, remembered: have });
        }

        fn start_standby(&mut self, link: u64, versions: Versions) {
            let identity = Identity { controller: Some("c1".into()), ..identity(link, versions) };
            self.send(link, Message::Hello(Box::new(identity)));
        }

        /// The refusal, or nothing.
        fn finish(&mut self, with: Versions, force: bool) -> String {
            self.1 += 1;
            let version = self.0.view().version();
            let origin = Origin { client: 1, version, run: self.0.view().run_id() };
            let request = Box::new(Request::FinishUpgrade { to: with.newest, force });
            self.send(OPERATOR, Message::Request { id: self.1, origin, request });
            loop {
                match self.0.poll(ROLL_CALL).expect("there is a reply") {
                    Effect::Commit { .. } => self.0.committed(ROLL_CALL),
                    Effect::Net(Net::Send { message: Message::Reply { reply, .. }, .. }) => {
                        return reply.map_or_else(|why| why.to_string(), |_| String::new());
                    }
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn a_standby_that_is_away_or_old_is_named_and_only_a_member_can_pass_for_one() {
        let mut cluster = Cluster::led_by(NEW);
        cluster.0.accepted(Link::Caller(1), Right::Watch);
        cluster.start_standby(1, NEW);
        assert!(cluster.finish(NEW, false).ends_with("controllers that are away: 1 of 2"));
        cluster.start_standby(2, OLD);
        assert!(cluster.finish(NEW, false).ends_with("controller c1 (pid 2 on h) speaks versions 6 to 7"));
        // The link of its earlier process has not closed.
        cluster.start_standby(3, NEW);
        assert_eq!(
            (cluster.finish(NEW, false), *cluster.0.view().cluster_version),
            (String::new(), NEW.newest)
        );
    }

    #[test]
    fn an_older_store_is_raised_at_once_and_its_unread_output_stays_held() {
        for (stored, held) in [(0, 1), (29, 1), (30, 0)] {
            let mut view = crate::fixture::view_with_sources(1, 100);
            *view.cluster_version.edit(view.version()) = ClusterVersion(stored);
            let mut cluster = Cluster::of(view, Versions::OURS);
            cluster.start_standby(1, Versions::OURS);
            assert_eq!(cluster.finish(Versions::OURS, false), "");
            let view = &cluster.0.log.committed;
            assert_eq!((*view.cluster_version, view.subscriptions.len()), (Versions::OURS.oldest, held));
            assert_eq!(
                cluster.0.releases.callers.len(),
                1,
                "a caller that came before that commit was refused"
            );
        }
    }

    #[test]
    fn force_shuts_out_neither_the_leader_nor_a_live_node() {
        assert!(Cluster::led_by(OLD).finish(NEW, true).contains("controller c0"));
        let mut cluster = Cluster::led_by(NEW);
        cluster.start_node(1, OLD);
        assert!(cluster.finish(NEW, true).contains("node n (pid 1"));
        cluster.start_node(2, NEW);
        assert_eq!(cluster.finish(NEW, true), "");
    }

    #[test]
    fn the_old_command_does_not_call_a_half_done_upgrade_finished() {
        let mut cluster = Cluster::led_by(OLD);
        assert_eq!(cluster.finish(OLD, false), "");
        cluster.start_node(1, NEW);
        assert!(cluster.finish(OLD, false).contains("with the newer release"));
    }
}
