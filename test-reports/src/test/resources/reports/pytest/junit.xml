<?xml version="1.0" encoding="utf-8"?><testsuites name="pytest tests"><testsuite name="pytest" errors="2" failures="3" skipped="2" tests="8" time="0.194" timestamp="2027-01-10T04:08:32.868637+00:00" hostname="localhost"><testcase classname="" name="tests.test_import" time="0.000"><error message="collection failure">ImportError while importing test module '/shop/tests/test_import.py'.
Hint: make sure your test modules/packages have valid Python names.
Traceback:
/usr/lib/python3.11/importlib/__init__.py:126: in import_module
    return _bootstrap._gcd_import(name[level:], package, level)
           ^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^
tests/test_import.py:1: in &lt;module&gt;
    import absent_module
E   ModuleNotFoundError: No module named 'absent_module'</error></testcase><testcase classname="tests.test_cart" name="test_passes" time="0.121" /><testcase classname="tests.test_cart" name="test_fails" time="0.001"><failure message="AssertionError: total in #x1B[31m€&#10;assert 3 == 4">tests/test_cart.py:13: in test_fails
    assert 3 == 4, "total in \x1b[31m€"
E   AssertionError: total in #x1B[31m€
E   assert 3 == 4</failure></testcase><testcase classname="tests.test_cart" name="test_fails_twice" time="0.001"><failure message="ValueError: call failed">tests/test_cart.py:16: in test_fails_twice
    raise ValueError("call failed")
E   ValueError: call failed</failure></testcase><testcase classname="tests.test_cart" name="test_fails_twice" time="0.000"><error message="failed on teardown with &quot;RuntimeError: teardown failed&quot;">tests/test_cart.py:7: in failing_teardown
    raise RuntimeError("teardown failed")
E   RuntimeError: teardown failed</error></testcase><testcase classname="tests.test_cart" name="test_is_skipped" time="0.001"><skipped type="pytest.skip" message="not implemented">/shop/tests/test_cart.py:18: not implemented</skipped></testcase><testcase classname="tests.test_cart" name="test_is_expected_to_fail" time="0.001"><skipped type="pytest.xfail" message="known defect" /></testcase><testcase classname="tests.test_cart.TestNumbers" name="test_is_odd[1]" time="0.001" /><testcase classname="tests.test_cart.TestNumbers" name="test_is_odd[2]" time="0.001"><failure message="assert (2 % 2) == 1">tests/test_cart.py:29: in test_is_odd
    assert value % 2 == 1
E   assert (2 % 2) == 1</failure></testcase></testsuite></testsuites>