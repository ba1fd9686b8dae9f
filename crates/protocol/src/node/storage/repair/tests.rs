use bytes::Bytes;

use super::*;
use crate::Incarnation;
use crate::model::view::{Member, Profile, RunId};

const KEY: Key = Key::Input { frame: 0, source: 0 };

/// Node 0 of a cluster with a node on each of `hosts`, in which the first three are every frame's candidates.
struct Holder0 {
    agent: Agent,
    block_index: BlockIndex,
    repair: Repair,
}

impl Holder0 {
    fn new(hosts: &[&str]) -> Holder0 {
        let mut agent = Agent::new(|_| Err(String::new()), 0);
        let member = |host: &&str| {
            Member::new(Profile { host: host.to_string(), ..Profile::default() }, 0, ViewVersion(1))
        };
        agent.resolved.view.roster.edit(ViewVersion(1)).0 = hosts.iter().map(member).collect();
        agent.me = Some(NodeId(0));
        Holder0 { agent, block_index: BlockIndex::default(), repair: Repair::default() }
    }

    fn store(&mut self, bytes: &'static [u8]) -> Label {
        let label = Label::new(RunId(1), KEY, Incarnation(1), bytes);
        self.block_index.put(Item { label, replicated: 0 }, Bytes::from_static(bytes), None).unwrap();
        self.block_index.written(label, true, self.agent.view().roster.changed);
        self.repair.expect(Time::ZERO, KEY);
        label
    }

    /// Returns whether this replicated the block.
    fn hear_of_copy(&mut self, node: u32, label: Label) -> bool {
        self.repair.learn(
            &self.agent,
            &mut self.block_index,
            label,
            Holder { node: NodeId(node), since: ViewVersion(1) },
        )
    }

    fn set_state(&mut self, node: u32, state: State) {
        let version = self.agent.view().roster.changed.next();
        let member = &mut self.agent.resolved.view.roster.edit(version)[NodeId(node)];
        (member.state, member.changed) = (state, version);
        self.repair.review(&self.agent, &self.block_index, 0..1);
    }

    fn report(&mut self) -> (ViewVersion, u64) {
        self.repair.report(&self.agent, &self.block_index, 0)
    }
}

#[test]
fn a_single_block_is_not_repaired_by_being_written_again_after_a_failed_read() {
    let mut node = Holder0::new(&["a", "b", "c"]);
    let label = node.store(b"samples");
    assert!(node.hear_of_copy(1, label));
    node.set_state(1, State::Down);
    assert!(node.block_index.read_failed(label, crate::node::ReadError::Io, true));
    node.block_index.written(label, true, ViewVersion(2));
    assert_eq!(node.report(), (ViewVersion(0), 1));
}

#[test]
fn a_copy_in_doubt_is_not_safe_unless_its_node_is_leaving() {
    let mut node = Holder0::new(&["a", "b", "c"]);
    let label = node.store(b"samples");
    node.hear_of_copy(1, label);
    assert_eq!(node.report(), (ViewVersion(1), 0));
    assert_eq!(node.repair.report(&node.agent, &node.block_index, 1), (ViewVersion(0), 1));
    node.set_state(0, State::Draining);
    assert_eq!(node.repair.report(&node.agent, &node.block_index, 1), (ViewVersion(2), 1));
}

#[test]
fn flushed_tokens_are_not_repaired_by_a_longer_block_that_only_this_node_has() {
    for state in [State::Down, State::Draining] {
        let mut node = Holder0::new(&["a", "b", "c"]);
        let flushed = node.store(b"sam");
        assert!(node.hear_of_copy(1, flushed));
        node.set_state(1, state);
        let longer = node.store(b"samples");
        assert_eq!(node.report().0, ViewVersion(0), "{state:?}");
        node.hear_of_copy(2, longer);
        assert_eq!(node.report(), (ViewVersion(2), 0));
    }
}

#[test]
fn a_block_on_one_host_is_single_and_is_copied_to_another_if_there_is_one() {
    let mut node = Holder0::new(&["a", "a", "a", "b"]);
    let label = node.store(b"samples");
    node.hear_of_copy(1, label);
    assert_eq!(node.report(), (ViewVersion(1), 1));
    let (held, lacking) = (&node.block_index.held[&KEY], [2, 3].map(NodeId));
    assert_eq!(node.repair.destination(&node.agent, held, 0, &lacking), Some(NodeId(3)));

    node.set_state(3, State::Down);
    assert_eq!(node.report(), (ViewVersion(2), 0));
}

#[test]
fn a_block_on_one_host_is_single_although_neither_holder_is_a_candidate() {
    let mut node = Holder0::new(&["b", "c", "d", "a", "a"]);
    node.agent.me = Some(NodeId(4));
    let label = node.store(b"samples");
    node.hear_of_copy(3, label);
    assert_eq!(node.report(), (ViewVersion(1), 1));
}

#[test]
fn a_copy_on_a_drained_node_is_no_second_one() {
    for (state, singles) in [(State::Draining, 0), (State::Drained, 1)] {
        let mut node = Holder0::new(&["a", "b", "c", "d"]);
        let label = node.store(b"samples");
        node.hear_of_copy(1, label);
        node.set_state(2, state);
        node.set_state(1, State::Down);
        node.hear_of_copy(2, label);
        assert_eq!(node.report().1, singles, "{state:?}");
    }
}

#[test]
fn a_draining_node_settles_only_the_blocks_that_its_drain_waits_for() {
    let mut node = Holder0::new(&["a", "b", "c"]);
    let label = node.store(b"samples");
    node.set_state(1, State::Draining);
    assert!(node.hear_of_copy(1, label));

    let mut node = Holder0::new(&["a", "b", "c"]);
    node.set_state(1, State::Draining);
    let label = node.store(b"samples");
    assert!(!node.hear_of_copy(1, label));
}

#[test]
fn a_node_that_refuses_later_frames_is_still_offered_older_ones() {
    let mut node = Holder0::new(&["a", "b"]);
    node.store(b"samples");
    for frame in [5, 9] {
        node.repair.refused(Time::ZERO, NodeId(1), Key::Input { frame, source: 0 });
    }
    let held = &node.block_index.held[&KEY];
    let destination = |frame| node.repair.destination(&node.agent, held, frame, &[NodeId(1)]);
    assert_eq!([4, 5, 7].map(destination), [Some(NodeId(1)), None, None]);
}

#[test]
fn a_draining_partner_is_replaced_from_beyond_the_candidates_if_they_are_full() {
    let mut node = Holder0::new(&["a", "b", "c", "d", "e"]);
    let (label, full) = (node.store(b"samples"), [2, 3].map(NodeId));
    node.hear_of_copy(1, label);
    node.set_state(1, State::Draining);
    full.iter().for_each(|&it| node.repair.refused(Time::ZERO, it, KEY));
    assert_eq!(node.repair.destination(&node.agent, &node.block_index.held[&KEY], 0, &full), Some(NodeId(4)));
}

#[test]
fn a_node_that_is_marked_down_settles_nothing() {
    let mut node = Holder0::new(&["a", "b", "c"]);
    let label = node.store(b"samples");
    node.set_state(0, State::Down);
    assert!(!node.hear_of_copy(1, label));
}

#[test]
fn a_block_on_one_host_goes_beyond_its_candidates_and_past_full_nodes_to_an_empty_one() {
    let mut node = Holder0::new(&["a", "a", "b", "c", "c", "d"]);
    let (label, full) = (node.store(b"samples"), [2, 3].map(NodeId));
    node.hear_of_copy(1, label);
    node.repair.refused(Time::ZERO, NodeId(4), KEY);
    node.repair.backoff.expire(Time::ZERO + 2 * REFUSAL_TIMEOUT);
    full.iter().for_each(|&it| node.repair.refused(Time::ZERO + 2 * REFUSAL_TIMEOUT, it, KEY));
    let destination = node.repair.destination(&node.agent, &node.block_index.held[&KEY], 0, &full);
    assert_eq!(destination, Some(NodeId(5)));

    // The neighbour's word does not displace that copy.
    [5, 1].into_iter().for_each(|holder| _ = node.hear_of_copy(holder, label));
    assert_eq!(node.report().1, 0);
}

#[test]
fn a_block_is_left_to_a_source_that_gets_further_unless_a_node_has_been_lost() {
    let mut node = Holder0::new(&["a", "b", "c"]);
    node.store(b"samples");
    let is_awaited = |node: &mut Holder0, now| {
        node.agent.now = ms(now);
        node.repair.is_awaited(&node.agent, &node.block_index.held[&KEY])
    };
    assert_eq!([7000, 9000].map(|now| is_awaited(&mut node, now)), [true, false]);
    node.repair.expect(ms(20_000), Key::Input { frame: 5, source: 0 });
    node.repair.expect(ms(26_000), Key::Input { frame: 5, source: 1 });
    assert_eq!([27_000, 29_000].map(|now| is_awaited(&mut node, now)), [true, false]);
    node.set_state(1, State::Down);
    assert!(!is_awaited(&mut node, 21_000));
}
