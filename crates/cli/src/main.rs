fn main() -> std::process::ExitCode {
    retune::main(std::env::args_os()).into()
}
