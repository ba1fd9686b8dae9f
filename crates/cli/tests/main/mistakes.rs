//! What a newcomer gets wrong, and what the command says to it.

use crate::local::Local;

#[test]
fn too_small_an_allowance_is_refused_and_not_kept_for_the_next_start() {
    let local = Local::up("--nodes 2");
    assert!(local.refusal("up --dir cluster --memory 10MB").contains("raise --memory"));
    local.lineup().process("node0").unwrap().kill().unwrap();
    assert!(local.retune("up --dir cluster").contains("processes started: 1"));
}
