//! `cargo xtask plant`: shows that the checks of the simulators can fail.

mod blocks;
mod builds;
mod gateway;
mod guests;
mod losses;
mod moves;
mod trailing;
mod turns;
mod undo;
mod upgrades;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

/// Some code, the seeded test that checks it, and the bugs that the test must catch.
struct Subject {
    name: &'static str,
    source: &'static str,
    package: &'static str,
    test: &'static str,
    /// What the test prints once it has run all its seeds.
    summary: &'static str,
    bugs: &'static [Bug],
}

const SUBJECTS: [Subject; 27] = [
    gateway::SUBJECT,
    builds::SUBJECT,
    guests::SLOW,
    guests::RELIED_ON,
    guests::REPLACED,
    guests::FORGOTTEN,
    losses::SUBJECT,
    trailing::SUBJECT,
    moves::MIRRORS,
    upgrades::VERSIONS,
    undo::SUBJECT,
    turns::SUBJECT,
    blocks::ROOM,
    blocks::ROT,
    blocks::KEPT,
    blocks::RELAY,
    blocks::RECEIPT,
    blocks::HEAD_SYNC,
    blocks::HEAD_RULES,
    blocks::JURY,
    blocks::TWO_HOSTS,
    blocks::ROOM_BY_HOST,
    blocks::SMALL_HOSTS,
    blocks::SUCCESSOR,
    blocks::OVERRULED_HOLDER,
    blocks::OVERRULED_ZOMBIE,
    Subject {
        name: "protocol",
        source: "crates/protocol/src",
        package: "retune-sim",
        test: "the_first_seeds",
        summary: "outputs checked",
        bugs: BUGS,
    },
];

struct Bug {
    name: &'static str,
    /// The promise that the observer must find broken, or the end of the name of a unit test that must fail.
    breaks: &'static str,
    /// Within the subject's source.
    file: &'static str,
    sound: &'static str,
    broken: &'static str,
}

const BUGS: &[Bug] = &[
    Bug {
        name: "put every part of an answer at its start",
        breaks: "ExactOutput",
        file: "agent/pull/transfers.rs",
        sound: "[offer.part(part)].copy_from_slice(&body)",
        broken: "[..body.len()].copy_from_slice(&body)",
    },
    Bug {
        name: "acknowledge on one copy",
        breaks: "TwoCopies",
        file: "client/source/block.rs",
        sound: "agent.view().may_pair(a.receipt.holder.node, b.receipt.holder.node)",
broken: "a == b",
    },
    Bug { name: "acknowledge on one host although that is ruled out", breaks: "TwoCopies", file: "model/view/spread.rs",
sound: "let is_waived = |node| self.spread.of(node) == Separation::Waived;", broken: "let is_waived = |_| true;" },
Bug { name: "spare a host that may have both copies", breaks: "TwoCopies", file: "model/coverage.rs",
sound: "spread.of(node) == Separation::Verified;", broken: "spread.of(node) != Separation::Required;" },
Bug {
        name: "acknowledge before the sync",
        breaks: "TwoCopies",
        file: "node/storage/ingress.rs",
        sound: "Ok(Some(label)), Some(receipt)) => {",
        broken: "Ok(label), Some(receipt)) => { let label = label.unwrap_or(item.label);",
    },
    Bug {
        name: "trim too early",
        breaks: "TwoCopies",
        file: "controller/progress/watermarks.rs",
        sound: "first_frame_needed(graph, marks.floor)",
        broken: "Some(first_frame_needed(graph, marks.floor)).map_or(0, |frame| frame + u64::from(frame > 0))",
    },
    Bug {
        name: "free a block that cannot be read",
        breaks: "TwoCopies",
        file: "node/storage/block_index.rs",
        sound: "held.into_iter().for_each(|held| self.quarantine.insert(held));",
        broken: "self.out.extend(held.map(|_| Effect::Free(label)));",
    },
    Bug {
        name: "free a spare copy when one other node has the block",
        breaks: "TwoCopies",
        file: "node/storage/partners.rs",
        sound: "for Item { label, replicated } in have {",
        broken: "for Item { label, replicated } in have {
            if matches!(label.key, Key::Input { frame, .. } if cx.agent.resolved.runners(frame).get(2) == cx.agent.me.as_ref()) {
                self.block_index.free(label);
            }",
    },
    Bug {
        name: "overrule no block",
        breaks: "OneContent",
        file: "model/view/adoptions.rs",
        sound: "ends.fold(tokens.end, u64::min)",
        broken: "ends.fold(tokens.end, |end, _| end)",
    },
    Bug {
        name: "history off by one at a cut",
        breaks: "ExactOutput",
        file: "node/compute/work/running.rs",
        sound: "let given = entry.needs.iter().chain(&entry.carry).cloned().collect();",
        broken: "let mut given: Vec<crate::PackedValue> = entry.needs.iter().chain(&entry.carry).cloned().collect();
            let cuts = agent.view().plans.log.iter().map(|entry| entry.cut);
            for cut in cuts.filter(|cut| cut.0 > 0 && task.positions.contains(cut)) {
                let front = plan.graph.front(cut, &vec![u64::MAX; plan.graph.inputs.len()]);
                for part in given.iter_mut().take(entry.needs.len()) {
                    let is_input = matches!(plan.graph[part.name.stream].writer, retune_graph::Writer::Input(_));
                    if !is_input && part.name.tokens.start < plan.graph.written(&front, part.name.stream) {
                        let mut bytes = part.body.to_vec();
                        bytes.rotate_right(part.body.len() / part.name.token_count() as usize);
                        part.body = bytes.into();
                    }
                }
            }",
    },
    Bug {
        name: "stale state after a cut",
        breaks: "ExactOutput",
        file: "node/compute/work/running.rs",
        sound: "Outcome::Made(parts) => {",
        broken: "Outcome::Made(mut parts) => {
            let entry = &self.entries[&job];
            let is_first = agent.view().plans.log.iter().any(|plan| plan.cut == entry.task.positions.start);
            for new in parts.iter_mut().skip(entry.task.makes.len()).filter(|_| is_first) {
                let old = entry.carry.iter().find(|old| old.name.stream == new.name.stream);
                old.filter(|old| old.body.len() == new.bytes.len()).inspect(|old| new.bytes = old.body.clone());
            }",
    },
    Bug {
        name: "no removal of repeats",
        breaks: "ExactOutput",
        file: "client/consumer/mod.rs",
        sound: "self.puller.answer(&mut self.agent, node, message, body, sum)",
        broken: "self.puller.answer(&mut self.agent, node, message.clone(), body.clone(), sum).or_else(|| {
                let reading = self.reading.as_mut().filter(|_| matches!(message, Message::Answer { .. }))?;
                let first = reading.delivered.checked_sub(1)?;
                let again = Delivery { first, count: 1, bytes: body, epoch: crate::Epoch(0) };
                reading.ready.push_back(again);
                None
            })",
    },
    Bug {
        name: "update a table before the horizon",
        breaks: "ExactOutput",
        file: "controller/steps/progress.rs",
        sound: "(self.view(), self.view().marks.horizon);",
        broken: "(self.view(), self.view().marks.floor);",
    },
    Bug {
        name: "accept other bytes for a position",
        breaks: "OneContent",
        file: "client/source/writer.rs",
        sound: "if !agrees {",
        broken: "if !agrees && frame == u64::MAX {",
    },
    Bug {
        name: "stop waiting for any forgotten node",
        breaks: "TwoCopies",
        file: "controller/membership/leaving.rs",
        sound: "let (name, member) = (roster.name(node), &roster[node]);",
        broken: "let (name, member, accept_loss) = (roster.name(node), &roster[node], accept_loss | true);",
    },
    Bug {
        name: "write again over acknowledged input that is lost",
        breaks: "even_if_its_loss_is_accepted",
        file: "controller/ingest/endings.rs",
        sound: "None => Err(RequestError::InputLost { acknowledged, extent }),",
        broken: "None if is_partial => Ok(Some(true)),\nNone => Err(RequestError::InputLost { acknowledged, extent }),",
    },
    Bug {
        name: "believe a node that returns with blocks which a source has gone on without",
        breaks: "OneContent",
        file: "controller/steps/losses.rs",
        sound: "ends.overruling.insert(resumption.source, incarnation);",
        broken: "ends.overruling.insert(resumption.source, crate::Incarnation(incarnation.0.min(0)));",
    },
    Bug {
        name: "compute from a home's copy because it is local",
        breaks: "OneContent",
        file: "node/compute/serve.rs",
        sound: "name(cx.agent.resolved.final_bytes(held.item))",
        broken: "name(if cx.is_home_of(key) { held.item.label.len } else { cx.agent.resolved.final_bytes(held.item) })",
    },
    Bug {
        name: "leave the repair of a home's copy to its worker",
        breaks: "TwoCopies",
        file: "node/storage/repair.rs",
        sound: "worth(agent, held.partner, candidates) == Worth::Safe",
        broken: "worth(agent, held.partner, candidates) == Worth::Safe || (candidates.len() == 4 && agent.me == Some(candidates[1]))",
    },
    Bug {
        name: "carry out every copy of a request",
        breaks: "AtMostOnce",
        file: "controller/steps/callers.rs",
        sound: "if pending.request.is_idempotent() {",
        broken: "if pending.request.is_idempotent() || pending.id > 0 {",
    },
    Bug {
        name: "stop whichever run is there",
        breaks: "AtMostOnce",
        file: "controller/requests.rs",
        sound: "Request::Drain { .. } => pending.has_begun,",
        broken: "Request::Drain { .. } => pending.has_begun, Request::Stop { .. } => true,",
    },
];

impl Subject {
    /// With no names, all of them.
    fn bugs_named(&self, names: &[String]) -> Vec<&Bug> {
        let is_named = |bug: &&Bug| names.iter().any(|name| name == self.name || bug.name.contains(name));
        self.bugs.iter().filter(|bug| names.is_empty() || is_named(bug)).collect()
    }
}

impl Bug {
    fn plant(&self, text: &str) -> Result<String> {
        let (name, file) = (self.name, self.file);
        ensure!(
            text.matches(self.sound).count() == 1,
            "{file} has changed; show `{name}` where to go in xtask/src/plant.rs"
        );
        Ok(text.replace(self.sound, self.broken))
    }
}

/// Works in `scratch`, so that no broken file or binary is ever mistaken for a sound one.
pub fn run(sh: &Shell, scratch: &Path, only: &[String]) -> Result<()> {
    for name in only {
        let is_known = SUBJECTS.iter().any(|it| !it.bugs_named(std::slice::from_ref(name)).is_empty());
        ensure!(is_known, "no part or bug is named `{name}`; they are listed in xtask/src/plant.rs");
    }
    sh.remove_path(scratch.join("source"))?;
    let copy = sh.create_dir(scratch.join("source"))?;
    cmd!(sh, "cp -r Cargo.toml Cargo.lock bench crates programs python scenarios xtask {copy}")
        .quiet()
        .run()?;
    let (_inside, _target) = (sh.push_dir(&copy), sh.push_env("CARGO_TARGET_DIR", scratch));
    let mut missed = Vec::new();
    for subject in &SUBJECTS {
        let bugs = subject.bugs_named(only);
        if !bugs.is_empty() {
            missed.extend(plant_each(sh, subject, &bugs)?);
        }
    }
    ensure!(missed.is_empty(), "the simulator missed {missed:?}");
    Ok(())
}

/// Returns the names of the bugs that were missed.
fn plant_each(sh: &Shell, subject: &Subject, bugs: &[&Bug]) -> Result<Vec<&'static str>> {
    let failures = failing_seeds(sh, subject)?;
    ensure!(failures.is_empty(), "seeds fail with no bug planted: {failures:#?}");
    println!("no bug: every seed passes");

    let mut missed = Vec::new();
    for bug in bugs {
        let path = Path::new(subject.source).join(bug.file);
        let sound = sh.read_file(&path)?;
        sh.write_file(&path, bug.plant(&sound)?)?;
        let failures = failing_seeds(sh, subject).with_context(|| format!("with `{}` planted", bug.name))?;
        sh.write_file(&path, sound)?;

        // A panic or a hang would be noticed anywhere, and says nothing of the checks.
        let signs = [format!(": {} at", bug.breaks), format!("{} --- FAILED", bug.breaks)];
        let caught: Vec<_> =
            failures.iter().filter(|line| signs.iter().any(|it| line.contains(it))).collect();
        let others = failures.len() - caught.len();
        println!(
            "{}: {} seeds break {}, and {others} more fail otherwise",
            bug.name,
            caught.len(),
            bug.breaks
        );
        caught.first().inspect(|first| println!("    {first:.140}"));
        missed.extend(caught.is_empty().then_some(bug.name));
    }
    Ok(missed)
}

fn failing_seeds(sh: &Shell, subject: &Subject) -> Result<Vec<String>> {
    let Subject { package, test, summary, .. } = subject;
    let target = if *package == "retune-protocol" { "--lib" } else { "--test=main" };
    let test = cmd!(sh, "cargo test --quiet --package {package} {target} {test} -- --nocapture");
    let output = test.quiet().ignore_status().output()?;
    let report = String::from_utf8_lossy(&output.stdout);
    ensure!(report.contains(summary), "{}", String::from_utf8_lossy(&output.stderr));
    // The test harness prints a dot for each test that passes, and no line break.
    let lines = report.lines().map(|line| line.trim_start_matches('.'));
    Ok(lines
        .filter(|line| line.starts_with("seed ") || line.ends_with(" --- FAILED"))
        .map(String::from)
        .collect())
}

#[test]
fn every_bug_still_has_its_place() {
    for subject in SUBJECTS {
        for bug in subject.bugs {
            let path = crate::root().join(subject.source).join(bug.file);
            bug.plant(&std::fs::read_to_string(path).unwrap()).unwrap();
        }
    }
}
