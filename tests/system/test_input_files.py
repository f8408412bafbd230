"""suvi generate and suvi validate."""

import re

import pytest

from harness import IS_SANITIZED, REPOSITORY, run_suvi

FLOWS = "flow_id,start_s,src_host,dst_host,size_bytes\n1,0.5,0,63,1400\n2,0,1,2,600\n"
FAULTS = "at_s,action,target,value\n0.5,kill,spine-0-0,\n1,set-loss,tor-0-0:agg-0-0,0.25\n"


def validate_text(text, *options, **keywords):
    return run_suvi("validate", "/dev/stdin", *options, input=text, **keywords)


@pytest.mark.parametrize("options", [[], ["--explicit"], ["--machines=127.0.0.1,127.0.0.2"]])
def test_generated_topology_is_valid(options):
    topology = run_suvi("generate", "--preset=medium", *options).stdout
    assert "switches 112, racks 64, links 384, hosts 256" in validate_text(topology).stdout


def test_topology_for_several_machines_has_a_key_file_and_explicit_intervals():
    topology = run_suvi("generate", "--preset=small", "--machines=192.0.2.1,192.0.2.2").stdout
    for key in ("key_file", "probe_period", "batch_interval"):
        assert f"{key}: " in topology


@pytest.mark.parametrize("options, message", [
    (["--pods=2"], "--tors-per-pod"),
    (["--preset=huge"], "unknown preset"),
    (["--preset=small", "--pods=1000000"], "from 1 to 254"),
    (["--preset=small", "--link-rate=100"], "such as 100Mbit"),
    (["--preset=small", "--base-port=65530"], "leaves no UDP port"),
    (["--preset=small", "--machines=127.0.0.1,127.0.0.1"], "listed twice"),
    (["--preset=small", "--machines=first"], "--machines: expected an IPv4 address"),
])
def test_generate_refuses_bad_options(options, message):
    result = run_suvi("generate", *options, expected_status=2)
    assert message in result.stderr and not result.stdout


@pytest.mark.parametrize("text, expected", [(FLOWS, "flows 2, jobs 0, bytes 2000"),
                                            (FAULTS, "fault file: faults 2")])
def test_csv_files_pass_as_spreadsheets_save_them(text, expected):
    saved = "\ufeffTitle\n\n" + text.upper().replace(",", ";").replace(".", ",") + ";;\n"
    assert expected in validate_text(text).stdout
    assert expected in validate_text(saved.replace("\n", "\r\n")).stdout


@pytest.mark.parametrize("text", [FLOWS, FAULTS])
def test_topology_option_checks_hosts_and_names(tmp_path, text):
    topology = tmp_path / "topology.yaml"
    topology.write_text(run_suvi("generate", "--preset=small", "--pods=1",
                                 "--spines-per-plane=0").stdout)
    result = validate_text(text, "--topology", topology, expected_status=2)
    assert result.stderr.startswith("/dev/stdin:2: ")


def test_documented_topologies_are_valid():
    examples = re.findall(r"```yaml\n(.*?)```", (REPOSITORY / "docs/topology.md").read_text(), re.S)
    assert examples
    for example in examples:
        validate_text(example)


@pytest.mark.parametrize("text, names", [
    ("flow_id,start_s,src_host,dst_host,size_bytes,bandwidth_bps,depends_on\n1,0,0,1,9,8,7\n",
     '"bandwidth_bps", "depends_on"'),
    ("at_s,action,target,duration_s\n1,pause,spine-0-0,2\n", '"duration_s"'),
    ("at_s,action,target,,\n1,pause,spine-0-0,,2\n", '"(unnamed column 5)"'),
])
def test_one_warning_names_the_ignored_columns(text, names):
    [warning] = validate_text(text).stderr.splitlines()
    assert warning.startswith("warning: /dev/stdin:1: ") and f" {names}; " in warning


def test_import_needs_the_unit_of_start_times_that_would_merge():
    matrix = "Nodes 2\nConnections 2\n0->1 start 25 size 9\n1->0 start 70 size 9\n"
    arguments = ["import", "/dev/stdin", "--format=htsim"]
    assert "--time-unit us" in run_suvi(*arguments, input=matrix, expected_status=2).stderr
    rows = run_suvi(*arguments, "--time-unit=us", input=matrix).stdout.splitlines()[1:]
    assert [float(row.split(",")[1]) for row in rows] == [25e-6, 70e-6]


def test_total_row_of_a_spreadsheet_is_not_a_flow():
    error = validate_text(FLOWS + "Total,0.5,1,65,2000\n", expected_status=2).stderr
    assert error.startswith("/dev/stdin:4: ") and "sum of the rows above" in error


def assert_refusal_within_256_mb(topology: str,
                                 message: str = "expected clos, or switches and links") -> None:
    result = validate_text(topology, expected_status=None, prefix=("prlimit", f"--as={256 << 20}"))
    assert result.returncode == 2 and message in result.stderr


@pytest.mark.skipif(IS_SANITIZED,
                    reason="AddressSanitizer needs an unlimited address space")
def test_invalid_topology_of_8_mb_is_refused_within_256_mb() -> None:
    assert_refusal_within_256_mb("links:\n" + 2_000_000 * "- a\n")


@pytest.mark.skipif(IS_SANITIZED,
                    reason="AddressSanitizer needs an unlimited address space")
@pytest.mark.parametrize("prefix", ["", "# Comment\n---\n\n  "])
def test_invalid_topology_of_8_mb_in_braces_is_refused_within_256_mb(prefix: str) -> None:
    assert_refusal_within_256_mb(prefix + "{links: [" + 4_000_000 * "a," + "]}")


@pytest.mark.skipif(IS_SANITIZED,
                    reason="AddressSanitizer needs an unlimited address space")
@pytest.mark.parametrize("prefix, item, suffix", [
    ("{links: [[", "a,", "]]}"), ("links:\n- {", "a:\n", "}"), ("links:\n  [", "a,", ""),
    ("links: []\n---\n[", "a,", "]")])
def test_invalid_topology_of_8_mb_in_a_nested_list_is_refused_within_256_mb(
        prefix: str, item: str, suffix: str) -> None:
    assert_refusal_within_256_mb(prefix + 8_000_000 // len(item) * item + suffix, "is too large")


def test_list_of_65536_links_may_begin_a_line() -> None:
    links = [f'{{link: "agg-{pod}-{plane}:spine-{plane}-{index}", rate: 5Mbit}}'
             for pod in range(64) for plane in range(32) for index in range(32)]
    validate_text("clos: {pods: 64, tors_per_pod: 2, aggs_per_pod: 32, spines_per_plane: 32, "
                  "hosts_per_rack: 1, link_rate: 10Mbit}\nlinks:\n  [" + ",\n  ".join(links) + "]")
