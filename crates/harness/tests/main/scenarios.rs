use retune_harness::job::Job;
use retune_harness::scenario::Scenario;
use retune_harness::who::Role;

use crate::{scenarios, small};

fn main_job() -> Scenario {
    Scenario::read(&scenarios().join("main.toml")).unwrap()
}

#[test]
fn every_scenario_is_valid_and_survives_being_written_out() {
    let files =
        walkdir::WalkDir::new(scenarios()).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    let files = files.filter(|file| !file.path().with_file_name("").ends_with("programs"));
    for file in files.filter(|file| file.path().extension().is_some_and(|extension| extension == "toml")) {
        let scenario = Scenario::read(file.path()).unwrap();
        Job::new(&scenario).unwrap();
        let text = toml::to_string(&scenario).unwrap();
        assert_eq!(toml::to_string(&Scenario::parse(&text, "/".as_ref()).unwrap()).unwrap(), text);
    }
}

#[test]
fn the_main_job_is_not_eased() {
    let scenario = main_job();
    let job = Job::new(&scenario).unwrap();
    let antennas: Vec<_> = job.sources.iter().map(|tap| tap.shape.elements()).collect();
    assert_eq!(antennas, [128, 64, 64, 48, 40, 32, 28, 24, 20, 16, 12, 12, 8, 8, 4, 4]);
    assert_eq!(job.consumers.iter().map(|tap| tap.shape.elements()).collect::<Vec<_>>(), [256 * 1024; 2]);
    assert_eq!((scenario.cluster.nodes, scenario.cluster.cores, scenario.load.hold), (12, 1, 60.0));
    let derived = Scenario::read(&scenarios().join("search.toml")).unwrap().cluster;
    assert_eq!((derived.memory.0, derived.disk.0), (2_000_000_000, 4_000_000_000));
    assert!(scenario.cluster.pinned && !scenario.cluster.in_memory);

    let pauses = scenario.pauses.unwrap().of(Role::Node.number(0), 1).take(20_000).collect::<Vec<_>>();
    assert!((9.8..10.4).contains(&(pauses[19_999].end / 20_000.0)));
    assert!((140..230).contains(&pauses.iter().filter(|pause| pause.end - pause.start > 1.0).count()));
}

#[test]
fn switches_beyond_a_plan_s_limit_are_forced() {
    for name in ["overloaded", "too-slow"] {
        let scenario = Scenario::read(&scenarios().join(format!("switches/{name}.toml"))).unwrap();
        assert!(scenario.switches.is_some_and(|switches| switches.count > 0 && !switches.refusable));
    }
}

#[test]
fn any_minute_of_the_drift_is_a_fair_sample() {
    for (seed, start) in [(1, 0.0), (2, 10.0), (3, 47.3)] {
        let drifts = main_job().drifts(seed);
        let capacity =
            |tick| 8.0 + drifts.iter().map(|it| it.speed(start + f64::from(tick) / 100.0)).sum::<f64>();
        let capacities: Vec<f64> = (0..6000).map(capacity).collect();
        assert!((capacities.iter().sum::<f64>() / 6000.0 - 10.6).abs() < 0.01);
        assert!((capacities.iter().copied().fold(12.0, f64::min) - 9.2).abs() < 0.01);
    }
}

#[test]
fn steps_in_the_load_change_what_falls_due() {
    let trial = small("load = { rate = '3.2MB/s', steps = [{ at = 2, times = 3 }] }");
    assert_eq!([1.0, 3.0].map(|time| trial.timetable.position(time)), [1e5, 5e5]);
    assert_eq!([100_000, 500_000].map(|position| trial.timetable.due(position)), [1.0, 3.0]);
}

#[test]
fn mistakes_are_explained() {
    let cases = [
        ("cluster = { nodez = 3 }", "unknown field `nodez`"),
        ("load = { rate = 'fast' }", "200MB/s"),
        ("fault = [{ kind = 'kill', on = 'nobody' }]", "any node"),
        ("fault = [{ kind = 'pause', on = 'node1', lastin = 3 }]", "unknown field `lastin`"),
        ("fault = [{ kind = 'power-loss', on = 'source0' }]", "cannot strike source0"),
        ("fault = [{ kind = 'kill', on = 'etcd0' }]", "cluster.etcd"),
        ("fault = [{ kind = 'kill', on = 'leader', during = { switch = 1, step = 'commit' } }]", "no switch"),
        ("sources = [{ count = 17 }]", "at least one antenna"),
        ("sources = [{ count = 0 }]", "1 or more"),
        ("sources = [{ axis = 'antena' }]", "no such axis"),
        ("slowdown = [{ nodes = 1, shape = 'constant', speed = 0.5, period = 3 }]", "has no `period`"),
        ("slowdown = [{ nodes = 1, shape = 'constant', speed = 0.5, from = 5, until = 3 }]", "must be after"),
        ("consumers = [{ output = 'peaks' }]", "only beams"),
    ];
    for (changes, advice) in cases {
        let scenario = Scenario::parse(&format!("extends = 'short/small.toml'\n{changes}"), &scenarios());
        let error = format!("{:#}", scenario.and_then(|scenario| Job::new(&scenario)).err().unwrap());
        assert!(error.contains(advice), "{changes} gave: {error}");
    }
}
