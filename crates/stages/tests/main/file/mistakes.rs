//! Each program in mistakes.txt has one mistake, on the line that ends with `#!`.

use retune_formats::npy;
use retune_graph::{Diagnostic, Elem, Program, Shape};
use retune_stages::load_program;

pub fn cases() -> impl Iterator<Item = (&'static str, &'static str)> {
    include_str!("mistakes.txt").split("=== ").filter_map(|case| case.split_once('\n'))
}

fn error(program: Program) -> Diagnostic {
    load_program(program).and_then(|loaded| loaded.tables()).expect_err("it has a mistake")
}

#[test]
fn each_error_points_at_the_line_and_says_how_to_mend_it() {
    let mut reports = String::new();
    for (name, text) in cases() {
        let error = error(super::program(&text.replace("  #!", "")));
        reports += &format!("=== {name}\n{}\n", error.render());
        let marked = text.lines().position(|line| line.ends_with("#!")).map(|index| index + 1);
        assert_eq!(error.line(), marked, "{name}\n{}", error.render());
        assert!(miette::Diagnostic::help(&error).is_some(), "{name}");
    }
    insta::assert_snapshot!(reports);
}

#[test]
fn a_table_file_must_have_the_shape_and_finite_values() {
    let folder = tempfile::tempdir().unwrap();
    let text =
        "inputs.x = 'f32[a=2, b=2]'\nstages.gain.from = 'x'\ntables.gains = 'g.npy'\noutputs.y = 'gain'";
    let program =
        Program { file: folder.path().join("p.toml").display().to_string(), ..super::program(text) };
    let write = |axes, values: [f32; 4]| {
        npy::write_table(
            folder.path().join("g.npy"),
            &Shape::new(Elem::F32, axes),
            bytemuck::bytes_of(&values),
        )
        .unwrap();
    };

    write(&[("a", 4)], [1.0; 4]);
    let wrong = error(program.clone());
    assert_eq!(wrong.line(), Some(3));
    assert!(wrong.render().contains("float32 [a=2, b=2]"), "{}", wrong.render());

    write(&[("a", 2), ("b", 2)], [1.0, 2.0, f32::INFINITY, 4.0]);
    let infinite = error(program.clone());
    assert_eq!(
        (infinite.line(), &*infinite.to_string()),
        (Some(3), "the table's value at [a=1, b=0] is not finite")
    );

    write(&[("a", 2), ("b", 2)], [1.0; 4]);
    assert_eq!(load_program(program).unwrap().tables().unwrap(), [bytemuck::bytes_of(&[1f32; 4])]);
}
