//! A new leader answers a switch for itself.

use retune_protocol::request::{Reply, Request, Switch};

use super::recipe::Recipe;
use super::rig::Who;
use super::site::Site;

fn without(node: &str) -> Request {
    Request::Switch(Switch { without: vec![node.into()], force: true, ..Switch::default() })
}

fn epoch(site: &mut Site, operator: usize, id: u64) -> retune_protocol::Epoch {
    match site.reply(operator, id) {
        Ok(Reply::Switched { epoch, .. }) => epoch,
        other => panic!("the reply is {other:?}"),
    }
}

/// The first operator's switch has got so far when the leader changes, and the second's is made before it is back.
/// Returns the epochs with which they are answered, and whom the cluster leaves out in the end.
fn two_switches(is_committed: bool) -> ([retune_protocol::Epoch; 2], String) {
    let mut site = Site::new(&Recipe::default(), 4, 0);
    site.rig.until("the second operator to know the run", |rig| rig.operators[1].resolved().run.is_some());
    let first = site.ask(0, without("n0"));
    site.rig.until("the proposal", |rig| rig.view().plans.proposed.is_some());
    site.rig.hold(|_, to, _| to == Who::Operator(0));
    site.rig.until("the commit", |rig| !is_committed || rig.view().plans.proposed.is_none());
    site.rig.elect();
    site.rig.forget_held();
    site.rig.hold(|from, _, _| from == Who::Operator(0));
    let second = site.ask(1, without("n1"));
    let second = epoch(&mut site, 1, second);
    site.rig.release();
    let first = epoch(&mut site, 0, first);
    let view = site.rig.view();
    ([first, second], view.roster.name(view.plans.without[0]).into())
}

#[test]
fn a_switch_that_was_only_proposed_is_made_after_that_of_another() {
    let ([first, second], left_out) = two_switches(false);
    assert!(first > second && left_out == "n0", "{first} and {second} leave out {left_out}");
}

#[test]
fn a_switch_that_was_committed_is_answered_with_its_own_plan_and_not_made_again() {
    let ([first, second], left_out) = two_switches(true);
    assert!(first < second && left_out == "n1", "{first} and {second} leave out {left_out}");
}
